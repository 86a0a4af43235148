package replica

import (
	"maps"
	"math"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// The calls between nodes, each with its request and its reply. docs/protocol.md has the bytes.
const (
	kindAsk     call.Kind = iota + 1 // question -> answer: "can you send this body?"
	kindInquire                      // question -> testimony: "do you know this name?"
	kindName                         // question -> testimony: "keep this name"
	kindNotes                        // question -> testimony: "which names have this label?"
	kindLocate                       // question -> contacts: "look this key's window up for me"
	kindStore                        // order -> receipt: "fetch this body and keep it"
	kindSuspect                      // question -> receipt: "your copy may be bad"
	kindReport                       // report -> report: "let us merge ledgers"
	kindSplit                        // extent -> digests of its parts
	kindList                         // listing -> its names
	kindCensus                       // keyList -> census: "which of these do you hold?"
	kindVouch                        // question -> receipt: "is your copy sound, and staying?"
	kindRelay                        // keyList, with no reply: "these names were just put"
)

const (
	maxTicket   = 128
	maxContacts = peer.WindowSize + maxStraysNamed
	maxKeys     = 256 // in one message
	// promptly is the limit of a call that takes the callee one disk sync at most.
	promptly = 2 * time.Second
)

type message interface{ write(*wire.Writer) }

// readable is a pointer to the message M.
type readable[M any] interface {
	*M
	read(*wire.Reader)
}

func encode(m message) []byte {
	var w wire.Writer
	m.write(&w)
	return w
}

func decode[M any, P readable[M]](body []byte) (m M, ok bool) {
	r := wire.NewReader(body)
	P(&m).read(r)
	return m, r.OK()
}

// request makes a call and decodes its reply. One that is malformed counts as silence.
func request[M any, P readable[M]](n *Node, now peer.Time, to peer.Contact, kind call.Kind, m message,
	limit time.Duration, done func(peer.Time, M, call.Reply),
) {
	n.calls.Call(now, to, kind, encode(m), limit, func(now peer.Time, reply call.Reply) {
		decoded, ok := decode[M, P](reply.Body)
		if reply.OK = reply.OK && ok; !reply.OK {
			decoded = *new(M)
		}
		done(now, decoded, reply)
	})
}

type question struct {
	key    blob.Key
	shares bool // the asker will cache the body, and can be dialled
}

func (m question) write(w *wire.Writer) { w.Raw(m.key[:]); w.Flags(m.shares) }
func (m *question) read(r *wire.Reader) { r.Fill(m.key[:]); r.Flags(&m.shares) }

type answer struct {
	has     bool
	durable bool
	offer   Offer
	others  []peer.Contact // who read it lately, or who stands in for a holder that has no room
}

func (m answer) write(w *wire.Writer) {
	w.Flags(m.has, m.durable, m.offer.Busy)
	w.Uvarint(uint64(m.offer.Size))
	w.Bytes(m.offer.Ticket)
	contacts(m.others).write(w)
}

func (m *answer) read(r *wire.Reader) {
	r.Flags(&m.has, &m.durable, &m.offer.Busy)
	m.offer.Size, m.offer.Ticket = readSize(r), r.Raw(r.Count(maxTicket))
	(*contacts)(&m.others).read(r)
}

// testimony is a node's word on one slice.
type testimony struct {
	tag      uint32
	standing ledger.Standing
	names    []blob.Key // those asked about that it knows
	answer   answer
	leads    contacts // who else may know
}

func (m testimony) write(w *wire.Writer) {
	w.U32(m.tag)
	writeStanding(w, m.standing, nil)
	writeKeys(w, m.names)
	m.answer.write(w)
	m.leads.write(w)
}

func (m *testimony) read(r *wire.Reader) {
	m.tag, m.standing, m.names = r.U32(), readStanding(r), readKeys(r, maxKeys)
	m.answer.read(r)
	m.leads.read(r)
	if !m.standing.Ledger.Complete() {
		r.Fail()
	}
}

type order struct {
	key     blob.Key
	size    int64    // only so that a stand-in can refuse at once: a fetch goes by the sizes that its sources offer
	sources contacts // besides the sender
	standIn bool     // it is no put: the sender is a holder that has no room
}

func (m order) write(w *wire.Writer) {
	w.Raw(m.key[:])
	w.Uvarint(uint64(m.size))
	m.sources.write(w)
	w.Flags(m.standIn)
}

func (m *order) read(r *wire.Reader) {
	r.Fill(m.key[:])
	m.size = readSize(r)
	m.sources.read(r)
	if r.More() {
		r.Flags(&m.standIn)
	}
}

// receipt is yes, or the reason why not.
type receipt uint8

const (
	refusedSilent receipt = iota // never sent: it stands for no reply
	granted
	refusedNoRoom
	refusedBusy
	refusedNotKeeper
	refusedNoRight
	refusedBanned
	refusedNoBody
)

func (m receipt) write(w *wire.Writer) { w.U8(uint8(m)) }
func (m *receipt) read(r *wire.Reader) { *m = min(receipt(r.U8()), refusedNoBody) }

func (m receipt) String() string {
	return [...]string{"silent", "stored", "full or failing", "busy", "not storing", "refusing this publisher",
		"refusing a blob that was taken down", "unable to fetch it"}[m]
}

// report is a node's standing on a span, with a digest of the names that go with it.
type report struct {
	tag, life uint32
	asClerk   bool
	hasCopies bool
	forHelp   bool // it only wants names, which it can as well get elsewhere
	youSit    bool // the clerk has the reader on a roster, of which it may not know yet
	behind    bool // in a reply with no runs: this must wait for the allowance, and a clerk will get a report then
	span      placement.Span
	digest    names.Digest
	runs      []placement.Run[ledger.Standing]
	patches   []ledger.Patch // for some of the rosters whose seats are left out
	fence     ledger.Fence   // the highest that keeps it cold here, or zero
	known     ledger.Known   // not sent: the rosters whose seats to leave out
}

// maxRuns keeps a report within a call's size. One that would be longer is cut short, and the rest
// follows once those runs have been renewed into one.
const maxRuns = 48

func (m report) write(w *wire.Writer) {
	w.U32(m.tag)
	w.U32(m.life)
	w.Flags(m.asClerk, m.hasCopies, m.behind, m.youSit, m.forHelp)
	writeDigest(w, m.digest)
	w.Uvarint(uint64(len(m.runs)))
	known := ledger.Known{}
	maps.Copy(known, m.known)
	for _, run := range m.runs {
		writeSpan(w, run.Span)
		writeStanding(w, run.Value, known)
		for _, r := range run.Value.Ledger.Rosters {
			known[r.RosterID] = true // the reader finds its seats in this run
		}
	}
	w.Uvarint(uint64(len(m.patches)))
	for _, p := range m.patches {
		p.Write(w)
	}
	if m.fence != 0 {
		w.U32(uint32(m.fence))
	}
}

func (m *report) read(r *wire.Reader) {
	m.tag, m.life = r.U32(), r.U32()
	r.Flags(&m.asClerk, &m.hasCopies, &m.behind, &m.youSit, &m.forHelp)
	m.digest = readDigest(r)
	for i := range r.Count(maxRuns) {
		run := placement.Run[ledger.Standing]{Span: readSpan(r), Value: readStanding(r)}
		if i == 0 {
			m.span = run.Span
		} else if int(run.First) != int(m.span.Last)+1 {
			r.Fail()
		}
		m.span.Last, m.runs = run.Last, append(m.runs, run)
	}
	for range r.Count(maxRuns) {
		m.patches = append(m.patches, ledger.ReadPatch(r))
	}
	if r.More() {
		m.fence = ledger.Fence(r.U32())
	}
	if m.behind != (len(m.runs) == 0) {
		r.Fail()
	}
}

// generation is the highest that the report speaks of.
func (m *report) generation() uint32 {
	highest := uint32(m.fence)
	for _, run := range m.runs {
		highest = max(highest, run.Value.Ledger.Newest().Generation)
	}
	return highest
}

// at is the reporter's standing on a slice, if the report covers it.
func (m *report) at(slice placement.Slice) (ledger.Standing, bool) {
	for _, run := range m.runs {
		if run.Contains(slice) {
			return run.Value, true
		}
	}
	return ledger.Standing{}, false
}

type keyList []blob.Key

func (m keyList) write(w *wire.Writer) { writeKeys(w, m) }
func (m *keyList) read(r *wire.Reader) { *m = readKeys(r, maxKeys) }

type census struct {
	held   []byte // a bit for each key
	strays contacts
	barren bool // it holds nothing at all from the least of the keys to the greatest
	// intact is the seconds since it started or last lost a copy. An older node does not say, and is taken to lose none.
	intact uint32
}

func (m census) write(w *wire.Writer) {
	w.Bytes(m.held)
	m.strays.write(w)
	w.Flags(m.barren)
	w.U32(m.intact)
}

func (m *census) read(r *wire.Reader) {
	m.held = r.Bytes()
	m.strays.read(r)
	r.Flags(&m.barren)
	if m.intact = math.MaxUint32; r.More() {
		m.intact = r.U32()
	}
}

func (m census) has(i int) bool { return i/8 < len(m.held) && m.held[i/8]&(1<<(i%8)) != 0 }

type contacts []peer.Contact

func contactsOf(keepers []peer.Info) (list contacts) {
	for _, k := range keepers {
		list = append(list, k.Contact)
	}
	return list
}

func (m contacts) write(w *wire.Writer) {
	m = m[:min(len(m), maxContacts)]
	w.Uvarint(uint64(len(m)))
	for _, c := range m {
		w.U64(uint64(c.ID))
		w.Addr(c.Addr)
	}
}

func (m *contacts) read(r *wire.Reader) {
	for range r.Count(maxContacts) {
		if c := (peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}); c.ID != 0 {
			*m = append(*m, c)
		}
	}
}

func writeKeys(w *wire.Writer, keys []blob.Key) {
	w.Uvarint(uint64(len(keys)))
	for _, key := range keys {
		w.Raw(key[:])
	}
}

func readKeys(r *wire.Reader, limit int) []blob.Key {
	keys := make([]blob.Key, r.Count(limit))
	for i := range keys {
		r.Fill(keys[i][:])
	}
	if !r.OK() {
		return nil
	}
	return keys
}

func writeSpan(w *wire.Writer, s placement.Span) { w.U16(uint16(s.First)); w.U16(uint16(s.Last)) }

func readSpan(r *wire.Reader) placement.Span {
	s := placement.Span{First: placement.Slice(r.U16()), Last: placement.Slice(r.U16())}
	if s.Last < s.First {
		r.Fail()
	}
	return s
}

func writeStanding(w *wire.Writer, s ledger.Standing, known ledger.Known) {
	w.Flags(s.Warm)
	s.Ledger.Write(w, known)
}

func readStanding(r *wire.Reader) (s ledger.Standing) {
	r.Flags(&s.Warm)
	s.Ledger = ledger.Read(r)
	s.Warm = s.Warm && !s.Ledger.Empty()
	return s
}

func writeDigest(w *wire.Writer, d names.Digest) { w.Uvarint(uint64(d.Count)); w.U64(d.Sum) }
func readDigest(r *wire.Reader) names.Digest {
	return names.Digest{Count: uint32(r.Uvarint()), Sum: r.U64()}
}

func readSize(r *wire.Reader) int64 {
	size := r.Uvarint()
	if size > blob.MaxSize {
		r.Fail()
	}
	return int64(size)
}

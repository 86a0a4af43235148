// Package blobs is what clients ask for: a get (get.go), a put (put.go), and the proof behind a 404 (absence.go).
//
// A body needs no quorum, for its hash is its proof. A key's record does, and poll.go collects the votes.
// In doubt a node withholds the 404 (census.go).
package blobs

import (
	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/campus"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// Parts is what clients' requests work with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Index     *keyindex.Index
	Relay     *antientropy.Relay
	Inventory *inventory.Inventory
	Intake    *intake.Intake
	Fetcher   *fetch.Fetcher
	Campus    *campus.Campus
	Directory *directory.Directory
	// IsDead reports whether nobody wants a copy any more.
	IsDead func(blob.Key) bool
	// Settling reports whether a young network is still relieving its first few keepers.
	Settling func(peer.Time) bool
	// Outlook is this node's word on whether a partition can record a key.
	Outlook func(peer.Time, partition.ID) env.Outlook
}

// Service makes one node's requests, and votes in those of others.
type Service struct {
	Parts
	// Door is for the host to ask before it begins a get or a put.
	Door       admission.Door
	gets       int // under way
	large      int // those of them that have begun a large body
	downlink   downlink
	uplink     uplink
	window     window
	enclosures enclosures
	wary       wariness

	puts                 int // that have passed the door
	putTurns, proofTurns turns
	silentLab            silentLab

	verifications, spreads int // under way

	// IsFinal is health.Service.IsFinal, without whose yes no blob is called lost.
	IsFinal func(peer.Time, blob.Key, func(peer.Time, bool))
	// WriteOffs is how many this node knows to have been given. Its host keeps that up to date.
	WriteOffs int
	// StartedAt is when this process began to serve.
	StartedAt peer.Time
}

// New begins to serve.
func New(parts Parts) *Service {
	s := &Service{Parts: parts, Door: admission.Door{Lag: parts.Peers.Lag, PeakLag: parts.Peers.PeakLag, LagNow: parts.Peers.LagNow, Rand: parts.Rand, Processor: &parts.Peers.Processor}}
	s.Fetcher.Lent = s.lent
	rpc.Handle(s.Calls, rpc.Read, s.serveRead)
	rpc.Handle(s.Calls, rpc.Notes, s.serveNotes)
	rpc.Handle(s.Calls, rpc.Attest, s.serveAttest)
	rpc.Handle(s.Calls, rpc.Write, s.serveWrite)
	rpc.Handle(s.Calls, rpc.Outlook, s.serveOutlook)
	rpc.Handle(s.Calls, rpc.Survey, s.serveSurvey)
	rpc.Handle(s.Calls, rpc.Rehash, s.serveRehash)
	rpc.Handle(s.Calls, rpc.Settled, s.serveSettled)
	rpc.Handle(s.Calls, rpc.Turn, s.serveTurn)
	return s
}

// ballot is a keeper's reply to a poll.
type ballot struct {
	disk, incarnation uint32
	state             keyindex.State
	records           keyindex.Records // those asked about that it has
	answer            fetch.Answer
	leads             rpc.Contacts // the preference list as it knows it, in case the asker was misled
	lost              rpc.Contacts // lab machines that would be on it, had they not fallen silent
	rider             string       // a witness's signature of a note's key, the keeper's clock beside a listing, or hasAlias
}

func (m ballot) Write(w *wire.Writer) {
	w.U32(m.disk)
	w.U32(m.incarnation)
	m.state.Write(w, new(quorum.Known))
	m.records.Write(w)
	m.answer.Write(w)
	m.leads.Write(w)
	m.lost.Write(w)
	w.Raw([]byte(m.rider))
}

func (m *ballot) Read(r *wire.Reader) {
	m.disk, m.incarnation, m.state = r.U32(), r.U32(), keyindex.ReadState(r, new(quorum.Known))
	m.records.Read(r)
	m.answer.Read(r)
	m.leads.Read(r)
	m.lost.Read(r)
	if m.rider = string(r.Rest()); !m.state.History.Complete() {
		r.Fail()
	}
}

func (m ballot) vote(from peer.Identity) quorum.Vote {
	member := quorum.Member{ID: from.ID, Campus: from.Campus, Disk: m.disk, Incarnation: m.incarnation}
	return quorum.Vote{Member: member, History: m.state.History, MinEpoch: m.state.MinEpoch}
}

// cast adds this node's vote to a ballot, as it is at the same instant as the ballot's records.
func (s *Service) cast(now peer.Time, key blob.Key, b ballot, respond rpc.Respond) {
	v := s.Index.Vote(partition.Of(key))
	if len(b.leads) > 0 {
		b.lost = s.Directory.Lost(now, placement.AnchorOf(s.Overlay.Keepers(), partition.Of(key)), b.leads)
	}
	s.Log.Durably(now, func(now peer.Time, synced bool) {
		if synced { // else its disk is failing: it may still offer a body, but has no vote
			b.disk, b.incarnation, b.state = v.Disk, v.Incarnation, keyindex.State{History: v.History, MinEpoch: v.MinEpoch}
		}
		respond(now, b)
	})
}

// leads is the list of the key's block, if this node has verified it. One that it copied may be a rogue's.
func (s *Service) leads(key blob.Key) rpc.Contacts {
	view := s.Overlay.Keepers()
	if view.Copied {
		return nil
	}
	list, _ := placement.BlockList(view, partition.Of(key))
	return rpc.ContactsOf(list)
}

// hasAlias says, beside a vote on a fallback partition, that a put was recorded there. The key's own record would hide that.
const hasAlias = "a"

// read asks about a key, and for a vote on its own partition or on its fallback.
type read struct {
	fetch.Question
	fallback bool
	counts   bool // the caller counts copies, so one is durable only if it is read and found sound now
}

func (m read) Write(w *wire.Writer) { m.Question.Write(w); w.Flags(m.fallback, m.counts) }
func (m *read) Read(r *wire.Reader) { m.Question.Read(r); r.Flags(&m.fallback, &m.counts) }

func (s *Service) serveRead(now peer.Time, from peer.Identity, m read, respond rpc.Respond) {
	if m.counts {
		s.readCopy(now, from.ID, m.Key, func(now peer.Time, sound bool) { s.answerRead(now, from, m, sound, respond) })
	} else {
		s.answerRead(now, from, m, true, respond)
	}
}

func (s *Service) answerRead(now peer.Time, from peer.Identity, m read, mayOffer bool, respond rpc.Respond) {
	name := m.Key
	if m.fallback {
		name = partition.Fallback(m.Key)
	}
	s.Fetcher.Answer(now, from, m.Question, func(now peer.Time, answer fetch.Answer) {
		if answer.Durable && !mayOffer {
			answer = fetch.Answer{Withheld: true}
		}
		if m.counts && answer.Durable && !m.Key.IsNote() {
			answer.Retired = s.IsDead(m.Key)
			answer.ForCourses = answer.Retired || !s.Inventory.Tags(m.Key).IsLasting()
		}
		b := ballot{answer: answer, leads: s.leads(name)}
		if location, known := s.Index.Locate(m.Key); known {
			b.records = keyindex.Records{{Key: m.Key, Location: location}}
		}
		if _, known := s.Index.Get(name); known && m.fallback {
			b.rider = hasAlias
		}
		s.cast(now, name, b, respond)
	})
}

// listing asks for a page of notes.
type listing struct {
	first  blob.Key
	proved bool // with their proofs
}

func (m listing) Write(w *wire.Writer) { w.Raw(m.first[:]); w.Flags(m.proved) }
func (m *listing) Read(r *wire.Reader) { r.Fill(m.first[:]); r.Flags(&m.proved) }

func (s *Service) serveNotes(now peer.Time, from peer.Identity, m listing, respond rpc.Respond) {
	first := m.first
	b := ballot{leads: s.leads(first), rider: s.listingsRider(now, first.Label(), from.ID)}
	for record := range s.Index.From(first, first.Position()) {
		if record.Key.Label() != first.Label() || len(b.records) == blob.NotesPerPage {
			break
		}
		if record.Location = (keyindex.Location{}); !m.proved {
			record.Proof = ""
		}
		b.records = append(b.records, record)
	}
	s.cast(now, first, b, respond)
}

// write asks a keeper to record a key.
type write struct {
	record keyindex.Record
	relay  bool       // the callee is to tell the rest of its list
	claim  *tag.Claim // nil from an earlier program, whose record is permanent
}

func (m write) Write(w *wire.Writer) {
	keyindex.Records{m.record}.Write(w)
	if w.Flags(m.relay); m.claim != nil {
		m.claim.WriteInFull(w)
	}
}

func (m *write) Read(r *wire.Reader) {
	var records keyindex.Records
	if records.Read(r); len(records) != 1 || records[0].Version != firstVersion {
		r.Fail()
		return
	}
	m.record = records[0]
	r.Flags(&m.relay)
	m.claim = readClaim(r)
}

// readClaim takes an optional last field, which even a raw put has.
func readClaim(r *wire.Reader) (claim *tag.Claim) {
	if r.More() {
		claim = new(tag.Claim)
		claim.Read(r)
	}
	return claim
}

// wantOf is what a publisher's claim adds to a key's record. A program that sends none may want the blob for anything.
func wantOf(key blob.Key, publisher ring.ID, claim *tag.Claim) tag.Wants {
	if claim == nil {
		return tag.Permanent
	}
	return tag.WantOf(key, tag.Tag{Payer: publisher, Claim: *claim})
}

// firstVersion is that of a put's record. Only the holders raise it, so a put cannot hide a blob that is there.
const firstVersion = 1

func (s *Service) serveWrite(now peer.Time, from peer.Identity, m write, respond rpc.Respond) {
	key := m.record.Key
	old, known := s.Index.Get(key)
	if m.record.Wants = wantOf(key, from.ID, m.claim); old.IsFreed() { // which hides no copy
		m.record.Version = old.Version + 1
	}
	var isTaken bool
	if known && !old.IsFreed() {
		_, isTaken = s.addWant(now, from.ID, old, m.record.Wants)
	} else if s.Index.MayFile(key, from.ID) {
		news, _ := s.Index.Learn(now, from.ID, budget.Writes, m.record)
		isTaken = len(news) > 0
	}
	if !isTaken {
		respond(now, ballot{})
		return
	}
	if record, _ := s.Index.Get(key); m.relay {
		s.Relay.Announce(record, firstVoters)
	}
	s.Intake.Written(now, from.ID, m.record)
	var b ballot
	if key.IsNote() { // no relay carries its proof, so its author tells the whole list
		b.leads = s.leads(key)
	}
	s.cast(now, key, b, respond)
}

// addWant reports whether a record that this node has was lacking a want, and whether it has it now. Only then may the node vote.
func (s *Service) addWant(now peer.Time, publisher ring.ID, record keyindex.Record, want tag.Wants) (isNews, has bool) {
	if record.Wants.Covers(want) {
		return false, true
	}
	record.Wants = want
	news, _ := s.Index.Learn(now, publisher, budget.Writes, record)
	return true, len(news) > 0
}

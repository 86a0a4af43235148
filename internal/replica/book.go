package replica

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// book is what a node must not forget: its names and its ledgers. Both go to one journal in the order
// in which they were learnt, so that no crash can leave a ledger ahead of its names.
type book struct {
	tag       uint32 // of this node's seats
	life      uint32 // of this process, since it last forgot any names
	names     names.Set
	standings placement.Map[ledger.Standing]
	revision  uint64                      // of standings
	fences    placement.Map[ledger.Fence] // where it has forgotten them

	restoredBadly    bool
	appended, synced uint64 // records
	awaitingSync     int    // callers
	syncFails        bool   // the last one did
	stalledBeats     int    // since one last ended, while some wait; beats, for a sleep is not the disk's fault
	journalBytes     int
	rewriteAt        peer.Time // when to try again after a failure, or zero
}

// The journal's records start with one of these.
const (
	recordTag    = iota + 1 // tag
	recordNames             // keys
	recordLedger            // span, ledger
	recordFence             // span, fence: all that came before about the span is forgotten
)

const (
	namesPerRecord = 1024
	// maxNames bounds memory to about 270 MB. A full lab machine has half as many.
	maxNames = 6_000_000
	// journalSlack is how far the journal may outgrow twice its content before it is rewritten.
	journalSlack = 1 << 20
	rewriteRetry = 5 * time.Second
	// maxAwaitingSync is seconds of the busiest keeper's calls. A disk that is further behind has hung.
	maxAwaitingSync = 8192
	// syncPatience is long, for keepers that share a busy disk must not all resign: reads need no sync.
	syncPatience = time.Minute
)

// Restore takes back one of the journal's records, before Start.
func (n *Node) Restore(record []byte) {
	n.journalBytes += len(record)
	r := wire.NewReader(record)
	switch r.U8() {
	case recordTag:
		n.tag = r.U32()
	case recordNames:
		for _, key := range readKeys(r, namesPerRecord) {
			n.names.Add(key)
		}
	case recordLedger:
		if span, l := readSpan(r), ledger.Read(r); r.OK() && l.Complete() {
			n.standings.Set(span, ledger.Standing{Ledger: l})
		}
	case recordFence:
		if span, fence := readSpan(r), ledger.Fence(r.U32()); r.OK() {
			n.fenceOff(span, fence)
		}
	default:
		r.Fail()
	}
	n.restoredBadly = n.restoredBadly || !r.OK()
}

func (n *Node) openBook(boot Boot) {
	n.life = n.Rand.Uint32()
	damaged := boot.Damaged || n.restoredBadly
	if newcomer := n.tag == 0; newcomer || damaged {
		// A ledger that may have lost names is worse than none: give up the seats, and keep the names.
		n.tag, n.standings, n.fences = n.Rand.Uint32()|1, placement.Map[ledger.Standing]{}, placement.Map[ledger.Fence]{}
		if boot.Founder && newcomer && !damaged && n.held.Len() == 0 {
			first := ledger.Found(ledger.RosterID{Generation: 1, Lot: n.Rand.Uint64()}, []ledger.Seat{n.seat()})
			n.standings.Set(placement.Everything, ledger.Standing{Ledger: first, Warm: true})
		}
		n.rewriteJournal()
	}
	var unnamed []blob.Key
	for key := range n.held.From(blob.Key{}, ring.Whole.Last) {
		if n.names.Add(key) {
			unnamed = append(unnamed, key)
		}
	}
	WriteNames(unnamed, n.record)
}

func (n *Node) seat() ledger.Seat { return ledger.Seat{ID: n.Self.ID, Tag: n.tag} }

// Ledgers returns this node's seat, and its standing on every slice, for a checker to read.
func (n *Node) Ledgers() (ledger.Seat, []placement.Run[ledger.Standing]) {
	return n.seat(), n.standings.In(placement.Everything)
}

// Knows reports whether this node has a name, for a checker likewise.
func (n *Node) Knows(name blob.Key) bool { return n.names.Has(name) }

// learnNames reports false if there was no room for them all.
func (n *Node) learnNames(now peer.Time, keys ...blob.Key) bool {
	if n.names.Len()+len(keys) > maxNames {
		return false
	}
	var fresh []blob.Key
	for _, key := range keys {
		if n.names.Add(key) {
			fresh = append(fresh, key)
			n.repair.Want(now, key)
		}
	}
	WriteNames(fresh, n.record)
	return true
}

// amend is the one way in which this node's standing changes. It signs off whatever that makes old.
func (n *Node) amend(span placement.Span, change func(ledger.Standing) ledger.Standing) {
	for _, run := range n.standings.In(span) {
		s := change(run.Value)
		if !s.Ledger.Complete() || len(s.Ledger.Rosters) > ledger.MaxRosters {
			continue
		}
		if s.Warm = s.Warm && n.mayWarm(run.Span, s.Ledger); s.Warm {
			s.Ledger = s.Ledger.SignOff(n.seat())
		}
		if s.Equal(run.Value) {
			continue
		}
		if !s.Ledger.Equal(run.Value.Ledger) {
			n.record(ledgerRecord(run.Span, s.Ledger))
		}
		n.standings.Set(run.Span, s)
		n.revision++
	}
}

// mayWarm reports whether a ledger is past all that this node has forgotten of a span.
func (n *Node) mayWarm(span placement.Span, l ledger.Ledger) bool {
	return !slices.ContainsFunc(n.fences.In(span), func(run placement.Run[ledger.Fence]) bool { return !run.Value.Admits(l) })
}

func (n *Node) record(record []byte) {
	n.appended++
	n.journalBytes += len(record)
	n.Journal.Append(record)
}

// durably calls then once all that the book has now is on disk. Whatever tells another node of this
// one's ledger is composed first, and sent from there.
func (n *Node) durably(now peer.Time, then func(now peer.Time, synced bool)) {
	upTo := n.appended
	if n.synced == upTo {
		then(now, true)
		return
	}
	if n.awaitingSync >= maxAwaitingSync {
		then(now, false)
		return
	}
	n.awaitingSync++
	n.Journal.Sync(func(now peer.Time, err error) {
		n.awaitingSync--
		n.stalledBeats = 0
		if n.syncFails = err != nil; err == nil {
			n.synced = max(n.synced, upTo)
		} else if n.rewriteAt == 0 {
			n.rewriteAt = now + rewriteRetry
		}
		then(now, err == nil)
	})
}

// canSync reports whether the journal neither fails nor hangs.
func (b *book) canSync() bool { return !b.syncFails && b.stalledBeats < int(syncPatience/beatPeriod) }

func (n *Node) tendJournal(now peer.Time) {
	if n.awaitingSync > 0 {
		n.stalledBeats++
	}
	const ledgerBytes = 400
	content := n.names.Len()*len(blob.Key{}) + (n.standings.Len()+n.fences.Len())*ledgerBytes
	if n.rewriteAt != 0 && now >= n.rewriteAt || n.rewriteAt == 0 && n.journalBytes > 2*content+journalSlack {
		n.rewriteJournal()
		if n.syncFails { // nobody else may ask a node that has resigned to sync
			n.durably(now, func(peer.Time, bool) {})
		}
	}
}

func (n *Node) rewriteJournal() {
	tag := wire.Writer{recordTag}
	tag.U32(n.tag)
	records := [][]byte{tag}
	for _, run := range n.fences.In(placement.Everything) {
		if run.Value != 0 {
			records = append(records, fenceRecord(run.Span, run.Value))
		}
	}
	for keys := n.names.Page(blob.Key{}, ring.Whole.Last, namesPerRecord); len(keys) > 0; {
		WriteNames(keys, func(record []byte) { records = append(records, record) })
		next := names.After(keys[len(keys)-1])
		if next == (blob.Key{}) {
			break
		}
		keys = n.names.Page(next, ring.Whole.Last, namesPerRecord)
	}
	for _, run := range n.standings.In(placement.Everything) {
		records = append(records, ledgerRecord(run.Span, run.Value.Ledger))
	}
	n.journalBytes, n.rewriteAt = 0, 0
	for _, record := range records {
		n.journalBytes += len(record)
	}
	n.appended++
	n.Journal.Rewrite(records)
}

// WriteNames makes the journal's records for some names.
func WriteNames(keys []blob.Key, emit func(record []byte)) {
	for len(keys) > 0 {
		count := min(len(keys), namesPerRecord)
		w := append(make(wire.Writer, 0, 3+count*len(blob.Key{})), recordNames)
		writeKeys(&w, keys[:count])
		emit(w)
		keys = keys[count:]
	}
}

func fenceRecord(span placement.Span, fence ledger.Fence) []byte {
	w := wire.Writer{recordFence}
	writeSpan(&w, span)
	w.U32(uint32(fence))
	return w
}

func ledgerRecord(span placement.Span, l ledger.Ledger) []byte {
	w := wire.Writer{recordLedger}
	writeSpan(&w, span)
	l.Write(&w, nil)
	return w
}

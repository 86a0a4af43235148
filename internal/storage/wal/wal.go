// Package wal is storage's write-ahead log. Its users append records in the order in which they learn things,
// so no crash can leave the disk with a later one and without an earlier.
package wal

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/wire"
)

// Kind is a record's first byte.
type Kind = uint8

// A record whose encoding changes gets a new kind. Only package migrate knows the numbers that are left out.
const (
	position  Kind = 1  // how many records came before the last rewrite
	Records   Kind = 3  // of package keyindex
	Holders   Kind = 6  // of package inventory
	Brought   Kind = 8  // of package keyindex
	Scrubbed  Kind = 9  // of package repair
	Identity  Kind = 11 // of package keyindex
	History   Kind = 12 // of package keyindex
	Forgotten Kind = 13 // of package keyindex
	Partner   Kind = 14 // of package partners
	Survivor  Kind = 15 // of package keyindex
	Receipt   Kind = 20 // of package keyindex
	Grain     Kind = 24 // of package role
	Tags      Kind = 28 // of package inventory
	Freeing   Kind = 29 // of package freeing
	Wanted    Kind = 30 // of package keyindex: Records of which some are not permanent
)

var kinds = []Kind{position, Grain, Records, Holders, Brought, Scrubbed, Identity, History, Forgotten, Partner, Survivor, Receipt, Tags, Freeing, Wanted}

const (
	// slack is how far the log may outgrow twice its last rewrite before it is rewritten again.
	slack = 1 << 20
	// maxWaiting is seconds of the busiest keeper's calls. A disk that is further behind has hung.
	maxWaiting = 8192
	// pagesPerStep is a few milliseconds' work. A full lab machine's log takes 30 s of them.
	pagesPerStep = 64
)

// Keeper is a package that has state in the log.
type Keeper interface {
	// Restore takes back a record if it is of one of the package's kinds.
	Restore(kind Kind, r *wire.Reader)
	// Snapshot gives all the state as records, but for a Table's pages.
	Snapshot(emit func(wire.Writer))
}

// Table is a Keeper with too much to give at once. Its records must restore the same whether or not a later
// state of their keys was restored before them.
type Table interface {
	// Page gives the records of some hundred keys, from first on, and the last of those keys unless there were none.
	Page(first blob.Key, emit func(wire.Writer)) (last blob.Key, found bool)
}

// A rewrite is a new log in the making. The tables change while they are read, so what is appended meanwhile follows them.
type rewrite struct {
	tables  []Table // still to be read
	next    blob.Key
	pages   [][]byte // that the journal has yet to be given
	drafted int      // the bytes of those that it has
	rest    [][]byte // the snapshots from when it began, and all that was appended since
	isVital bool     // the old log does not say the same
}

// A compacter is a journal that can go on with the old records if the new ones, which mean the same, cannot be written.
type compacter interface{ Compact(records [][]byte) }

// Log is one node's.
type Log struct {
	journal env.Journal
	keepers []Keeper
	// Damaged says that Restore may have missed synced records.
	Damaged bool
	// Preface, if set, is a record that goes ahead of the next one. So a process that learns nothing writes nothing.
	Preface func() wire.Writer
	// AfterSync, if set, is the first to be told how many records are on disk. Its error fails the sync.
	AfterSync func(synced uint64) error

	appended, synced uint64 // records, since the disk was new
	bytes, rewritten int
	waiting          int
	stalled          time.Duration // of running time, for a sleep is not the disk's fault
	failing          bool
	retryAt, flushAt peer.Time
	rewrite          *rewrite // nil between rewrites
}

// New returns an empty log.
func New(journal env.Journal) *Log { return &Log{journal: journal} }

// Attach names a package whose records are in the log.
func (l *Log) Attach(k Keeper) { l.keepers = append(l.keepers, k) }

// Restore hands one of the journal's records to its owner.
func (l *Log) Restore(record []byte) {
	l.appended++
	l.bytes += len(record)
	r := wire.NewReader(record)
	kind := r.U8()
	if kind == position {
		l.appended, l.rewritten = r.U64(), l.bytes // or every start would begin another rewrite
	}
	for _, k := range l.keepers {
		k.Restore(kind, r)
	}
	l.Damaged = l.Damaged || !r.OK() || !slices.Contains(kinds, kind)
}

// Append adds a record, which the caller does not use again.
func (l *Log) Append(record wire.Writer) {
	if preface := l.Preface; preface != nil {
		l.Preface = nil
		l.Append(preface())
	}
	l.appended++
	l.bytes += len(record)
	l.journal.Append(record)
	if l.rewrite != nil {
		l.rewrite.rest = append(l.rewrite.rest, record)
	}
}

// Appended counts the records since the disk was new. Synced counts those that this process knows to be on it,
// so a later one that starts with fewer has an older disk.
func (l *Log) Appended() uint64 { return l.appended }

// Synced is explained at Appended.
func (l *Log) Synced() uint64 { return l.synced }

// Durably calls then once all that has been appended is on disk. Whatever tells another node of this one's
// history is composed first, and sent from there.
func (l *Log) Durably(now peer.Time, then func(now peer.Time, synced bool)) {
	upTo := l.appended
	if l.synced == upTo || l.waiting >= maxWaiting {
		then(now, l.synced == upTo)
		return
	}
	l.waiting++
	l.journal.Sync(func(now peer.Time, err error) {
		l.waiting--
		l.stalled = 0
		if err == nil && upTo > l.synced && l.AfterSync != nil {
			err = l.AfterSync(upTo)
		}
		if l.failing = err != nil; !l.failing {
			l.synced = max(l.synced, upTo)
		} else if l.retryAt == 0 {
			l.retryAt = now + 2*budget.Call
		}
		then(now, err == nil)
	})
}

// Gone says that the journal has lost its file. It fails until Tend has written it anew.
func (l *Log) Gone(now peer.Time) {
	if l.failing = true; l.retryAt == 0 {
		l.retryAt = now
	}
}

// Healthy reports whether the journal neither fails nor hangs. It is patient, for keepers that share a busy
// disk must not all resign: reads need no sync.
func (l *Log) Healthy() bool { return !l.failing && l.stalled < budget.Refresh }

// Tend syncs, compacts and retries. It is told how long the node has run since the last call.
func (l *Log) Tend(now peer.Time, ran time.Duration) {
	due := l.retryAt != 0 && now >= l.retryAt || l.retryAt == 0 && l.bytes > 2*l.rewritten+slack
	if due && l.rewrite == nil && l.stalled == 0 {
		l.beginRewrite()
	}
	if l.rewrite != nil {
		l.advanceRewrite()
	}
	if l.waiting > 0 {
		l.stalled += ran
	} else if now >= l.flushAt && l.retryAt == 0 {
		l.flushAt = now + budget.Call
		l.Durably(now, func(peer.Time, bool) {})
	}
}

// Rewrite replaces the log with a snapshot at once, however long that takes.
func (l *Log) Rewrite() {
	l.beginRewrite()
	for l.rewrite.isVital = true; l.rewrite != nil; {
		l.advanceRewrite()
	}
}

func (l *Log) beginRewrite() {
	if l.rewrite != nil && l.rewrite.drafted > 0 {
		l.journal.(env.Drafter).DropDraft()
	}
	w := new(rewrite)
	for _, k := range l.keepers {
		k.Snapshot(func(record wire.Writer) { w.rest = append(w.rest, record) })
		if table, ok := k.(Table); ok {
			w.tables = append(w.tables, table)
		}
	}
	l.rewrite = w
}

func (l *Log) advanceRewrite() {
	w := l.rewrite
	for pages := 0; len(w.tables) > 0; pages++ {
		if pages == pagesPerStep {
			l.draft(w)
			return
		}
		last, found := w.tables[0].Page(w.next, func(record wire.Writer) { w.pages = append(w.pages, slices.Clone(record)) }) // without its spare room
		if w.next = keyset.After(last); !found || w.next == (blob.Key{}) {
			w.tables, w.next = w.tables[1:], blob.Key{}
		}
	}
	l.appended++
	last := wire.Writer{position}
	last.U64(l.appended)
	records := append(append(w.pages, w.rest...), last)
	l.bytes = w.drafted + sizeOf(records)
	l.rewrite, l.rewritten, l.retryAt = nil, l.bytes, 0
	if journal, compacts := l.journal.(compacter); compacts && !w.isVital {
		l.journal.Append(last) // which counts, whichever records stay
		journal.Compact(records)
		return
	}
	l.journal.Rewrite(records)
}

// draft hands over the pages so far, if the journal can take them. A full lab machine's are 70 MB.
func (l *Log) draft(w *rewrite) {
	if journal, drafts := l.journal.(env.Drafter); drafts {
		journal.Draft(w.pages)
		w.pages, w.drafted = nil, w.drafted+sizeOf(w.pages)
	}
}

func sizeOf(records [][]byte) (bytes int) {
	for _, record := range records {
		bytes += len(record)
	}
	return bytes
}

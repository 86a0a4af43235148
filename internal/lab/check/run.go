// Package check merges the records of a lab run and judges each promise of
// docs/promises.md. It was written from the documents alone and imports none of
// the code that it judges.
//
// Where the record cannot tell, the system gets no credit: a limit with too
// little to measure fails, and so does a run with a host or a fault missing.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	forever = time.Duration(math.MaxInt64)
	// outageSlack widens an outside fault: it reaches a host's processes one by
	// one, and a mark's time is the operator's word.
	outageSlack = time.Second
)

type span struct{ from, to time.Duration }

func (s span) overlaps(t span) bool { return s.from <= t.to && t.from <= s.to }

// A life is a time in which a node ran without a break.
type life struct {
	span
	ready time.Duration // forever if it never was
}

type node struct {
	host      *host
	index     int
	id        record.ID
	lives     []life
	successor record.ID       // by its own word, at the time that the survey has reached
	damages   []time.Duration // when its disk was lost or harmed
}

type host struct {
	number    int
	entries   []record.Entry
	nodes     map[int]*node
	outages   []span          // it was dead or frozen, with its clients
	deaths    []time.Duration // when it lost power
	finished  bool
	destroyed bool
	disturbed bool // by other tenants
}

// excuses says whether the host was out at some moment of s.
func (h *host) excuses(s span) bool {
	return slices.ContainsFunc(h.outages, span{s.from - outageSlack, s.to + outageSlack}.overlaps)
}

type ack struct {
	at      time.Duration
	host    int
	holders [3]record.ID
}

// A Run is the records of one run, to be judged.
type Run struct {
	*scenario.Scenario
	header record.Header
	hosts  []*host
	marks  []record.Mark

	// These are filled in by merge.
	acks map[scenario.Blob]ack // the first of each blob
	ring []*node               // by id
	byID map[record.ID]*node
	// knowsEveryID is false if a node may have run that the records do not name.
	knowsEveryID bool
}

// Load reads every record and mark in or under the paths.
func Load(paths ...string) (*Run, error) {
	run := new(Run)
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil {
				err = run.loadFile(path)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(run.hosts) == 0 {
		return nil, errors.New("found no record")
	}
	return run, nil
}

func (r *Run) loadFile(path string) error {
	switch filepath.Ext(path) {
	case record.MarkExtension:
		m, err := record.LoadMark(path)
		r.Mark(m)
		return err
	case record.Extension:
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		return r.Add(f)
	}
	return nil
}

// Mark adds a fault from outside.
func (r *Run) Mark(m record.Mark) { r.marks = append(r.marks, m) }

// Add reads one host's record or digest.
func (r *Run) Add(from io.Reader) error {
	header, entries, err := readFolded(from)
	switch {
	case err != nil:
		return err
	case len(r.hosts) == 0:
		r.header, r.Scenario = header, header.Scenario
	case !r.header.SameRun(header):
		return errors.New("this record is of another run than the others")
	case slices.ContainsFunc(r.hosts, func(h *host) bool { return h.number == header.Host }):
		return fmt.Errorf("a second record of host %d", header.Host)
	}
	r.hosts = append(r.hosts, &host{number: header.Host, entries: entries})
	return nil
}

func (r *Run) spanOf(m record.Mark) span {
	at := m.At.Sub(r.header.Start)
	return span{at, at + m.For}
}

// each visits every entry of the given kinds.
func (r *Run) each(visit func(*host, record.Entry), kinds ...record.Kind) {
	for _, h := range r.hosts {
		for _, e := range h.entries {
			if slices.Contains(kinds, e.Kind) {
				visit(h, e)
			}
		}
	}
}

func (r *Run) merge() {
	slices.SortFunc(r.hosts, func(a, b *host) int { return cmp.Compare(a.number, b.number) })
	r.acks, r.byID, r.ring = map[scenario.Blob]ack{}, map[record.ID]*node{}, nil
	for _, h := range r.hosts {
		r.replay(h)
		h.disturbed = h.isDisturbed()
		for _, n := range h.nodes {
			r.ring = append(r.ring, n)
			if n.id != 0 {
				r.byID[n.id] = n
			}
		}
	}
	r.knowsEveryID = len(r.byID) == len(r.ring) && len(r.hosts) == r.header.Hosts &&
		!slices.ContainsFunc(r.hosts, func(h *host) bool { return !h.finished })
	slices.SortFunc(r.ring, func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	r.each(func(h *host, e record.Entry) {
		if first, ok := r.acks[e.Blob]; e.Outcome == record.OK && (!ok || e.Done() < first.at) {
			r.acks[e.Blob] = ack{e.Done(), h.number, e.IDs}
		}
	}, record.Put)
}

// replay works out when a host and each of its nodes ran.
func (r *Run) replay(h *host) {
	h.nodes, h.outages, h.deaths = map[int]*node{}, nil, nil
	destroyedAt := forever
	for _, m := range r.marks {
		if m.Hits(h.number) && m.What == record.MarkDestroy {
			h.destroyed, destroyedAt = true, r.spanOf(m).from
		}
	}
	for _, e := range h.entries {
		switch {
		case e.Kind == record.Finished:
			h.finished = true
		case e.Kind == record.Died:
			h.outages = append(h.outages, span{e.At, forever})
		case e.Kind == record.Resumed && len(h.outages) > 0:
			outage := &h.outages[len(h.outages)-1]
			outage.to, h.deaths = e.At, append(h.deaths, outage.from)
			h.endLives(outage.from)
		case isOfLife(e.Kind):
			h.node(e.Node).apply(e)
		}
	}
	switch {
	case h.destroyed: // its record may have been copied off well before
		h.endLives(destroyedAt)
		for _, n := range h.nodes {
			n.damages = append(n.damages, destroyedAt)
		}
	case !h.finished && len(h.outages) > 0:
		h.endLives(h.outages[len(h.outages)-1].from)
	}
	for _, m := range r.marks {
		if m.Hits(h.number) && m.What == record.MarkPause {
			h.outages = append(h.outages, r.spanOf(m))
		}
	}
}

func (h *host) node(index int) *node {
	if h.nodes[index] == nil {
		h.nodes[index] = &node{host: h, index: index}
	}
	return h.nodes[index]
}

func (h *host) endLives(at time.Duration) {
	for _, n := range h.nodes {
		n.end(at)
	}
}

func (n *node) end(at time.Duration) {
	if last := len(n.lives) - 1; last >= 0 {
		n.lives[last].to = min(n.lives[last].to, at)
	}
}

func (n *node) apply(e record.Entry) {
	switch e.Kind {
	case record.Started, record.Woken:
		n.lives = append(n.lives, life{span{e.At, forever}, forever})
	case record.Ready:
		if len(n.lives) > 0 {
			n.lives[len(n.lives)-1].ready = e.At
		}
	case record.Frozen, record.Killed, record.Exited:
		if n.end(e.At); e.Flags.Has(record.ForGood) {
			n.damages = append(n.damages, e.At)
		}
	case record.Identity:
		n.id = e.IDs[0]
	case record.Wiped:
		n.damages = append(n.damages, e.At)
	}
}

// liveIn says whether n ran at some moment of s.
func (n *node) liveIn(s span) bool {
	return slices.ContainsFunc(n.lives, func(l life) bool { return l.overlaps(s) })
}

// readyThrough says whether n was ready at every moment of s.
func (n *node) readyThrough(s span) bool {
	return !n.host.excuses(s) && slices.ContainsFunc(n.lives, func(l life) bool { return l.ready <= s.from && s.to < l.to })
}

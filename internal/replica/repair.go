package replica

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
)

// repair pulls every blob whose name this node knows, whose holder it is, and which it lacks.
// Keys are found by a sweep or as their names arrive, counted in a census, and fetched rarest first.
type repair struct {
	fresh     []blob.Key
	counting  bool
	queue     []shortage        // fewest copies first
	underway  map[blob.Key]bool // in a census, in the queue or being fetched
	fetching  int
	futile    peer.Allowance // for asking again about the blobs in thwarted
	thwarted  names.Set      // blobs that nobody had, or that found no room, when last tried
	againFrom blob.Key       // the first of those whose turn it is
	restAt    peer.Time      // the store had no room; nothing is fetched until then

	sweep   *sweep
	sweepAt peer.Time
	retry   time.Duration
	shedAt  peer.Time
}

type shortage struct {
	key     blob.Key
	sources contacts
}

// A sweep goes once through the names of this node's stretches.
type sweep struct {
	next          blob.Key
	duty, missing int
	putOff        bool // some blob that was thwarted before had to wait for the allowance
}

const (
	maxRepairs = 8 // at once, for small blobs wait on round trips; the transport holds them below clients' traffic
	// The queue is how far ahead the rarest blobs are picked.
	maxRepairQueue = 1024
	maxFresh       = 1024
	censusSize     = 128
	sweepStep      = 10_000 // names a beat: about a millisecond
	sweepGap       = 10 * time.Minute
	// A sweep that left something undone is repeated, ever less often.
	firstRetry, lastRetry = 2 * time.Second, time.Minute
	// Asking in vain is upkeep, and may go on for as long as a cut lasts.
	futileRate, futileBurst = 300, 100_000 // bytes a second, and bytes
	// standInLimit lets the largest blob arrive at a repair's pace.
	standInLimit = time.Minute
)

func (r *repair) sweepSoon(now peer.Time) { r.sweepAt, r.retry = min(r.sweepAt, now), 0 }

func (r *repair) sweepAgain(now peer.Time) {
	if now+r.retry < r.sweepAt {
		r.retry = min(max(2*r.retry, firstRetry), lastRetry)
		r.sweepAt = min(r.sweepAt, now+r.retry)
	}
}

func (n *Node) lacks(key blob.Key) bool { return !n.held.Has(key) && n.shouldHold(key) }

// wantCopy is told of each new name, and of each copy that is lost.
func (n *Node) wantCopy(now peer.Time, key blob.Key) {
	switch r := &n.repair; {
	case !n.lacks(key):
	case len(r.fresh) < maxFresh:
		r.fresh = append(r.fresh, key)
	default:
		r.sweepSoon(now)
	}
}

func (n *Node) repairCopies(now peer.Time) {
	r := &n.repair
	for r.fetching < maxRepairs && len(r.queue) > 0 && now >= r.restAt {
		next := r.queue[0]
		r.queue = r.queue[1:]
		n.repairCopy(now, next)
	}
	if r.counting || len(r.queue) >= maxRepairQueue {
		return
	}
	keys := n.takeFresh()
	if len(keys) == 0 {
		keys = n.sweepOn(now)
	}
	if len(keys) > 0 {
		n.takeCensus(now, keys)
	}
}

// takeFresh returns newly wanted keys of one stretch.
func (n *Node) takeFresh() (keys []blob.Key) {
	r := &n.repair
	var of *stretch
	r.fresh = slices.DeleteFunc(r.fresh, func(key blob.Key) bool {
		if r.underway[key] || !n.lacks(key) {
			return true
		}
		if of == nil {
			of = n.duty.stretchAt(placement.SliceOf(key))
		}
		if len(keys) == censusSize || !of.Contains(placement.SliceOf(key)) {
			return false
		}
		keys, r.underway[key] = append(keys, key), true
		return true
	})
	return keys
}

// sweepOn continues the sweep, and returns the next missing keys of one stretch.
func (n *Node) sweepOn(now peer.Time) (keys []blob.Key) {
	r := &n.repair
	if r.sweep == nil {
		if now < r.sweepAt {
			return nil
		}
		r.sweep, r.sweepAt = &sweep{}, now+sweepGap
	}
	w, steps := r.sweep, 0
	for _, s := range n.duty.stretches {
		arc := s.Arc()
		if arc.Last < w.next.Position() || !s.line.MayHold(n.Self.ID) {
			continue
		}
		if arc.First > w.next.Position() {
			w.next = names.FirstAt(arc.First)
		}
		for key := range n.names.From(w.next, arc.Last) {
			if steps++; steps > sweepStep || len(keys) == censusSize {
				w.next = key
				return keys
			}
			if !n.shouldHold(key) {
				continue
			}
			if w.duty++; !n.held.Has(key) {
				if w.missing++; !r.underway[key] && r.mayTry(now, key) {
					keys, r.underway[key] = append(keys, key), true
				}
			}
		}
		if len(keys) > 0 && s.Last < placement.Everything.Last {
			w.next = names.FirstAt(arc.Last + 1)
			return keys
		}
	}
	if r.sweep, n.stats.Missing = nil, w.missing; !w.putOff {
		r.againFrom = blob.Key{}
	}
	if w.missing == 0 {
		r.thwarted = names.Set{}
	}
	n.adjustShed(now, w.duty)
	return keys
}

// mayTry lets a first attempt go at once. Only those that have failed before wait, in turn, for the
// allowance, so that blobs which cannot be had never hold up those that can.
func (r *repair) mayTry(now peer.Time, key blob.Key) bool {
	if !r.thwarted.Has(key) {
		return true
	}
	r.sweepAgain(now)
	if key.Compare(r.againFrom) < 0 {
		return false
	}
	if r.sweep.putOff = r.sweep.putOff || !r.futile.Allows(now); !r.sweep.putOff {
		r.againFrom = names.After(key)
	}
	return !r.sweep.putOff
}

// adjustShed has a keeper whose duty outgrows its store pass some keys on to the next in line.
func (n *Node) adjustShed(now peer.Time, duty int) {
	used, limit := n.Bodies.Space()
	if now < n.repair.shedAt || n.held.Len() == 0 && limit > 0 && n.duty.shed == 0 {
		return
	}
	need := float64(duty) * float64(used) / float64(max(n.held.Len(), 1))
	shed := placement.NextShed(n.duty.shed, (need+1)/float64(max(limit, 1)))
	if shed != n.duty.shed {
		n.duty.shed, n.repair.shedAt = shed, now+placement.ShedGap
	}
}

// takeCensus asks a window and its strays who holds each of the keys, and queues those that can be had.
func (n *Node) takeCensus(now peer.Time, keys []blob.Key) {
	r := &n.repair
	r.counting = true
	sources := make([]contacts, len(keys))
	asked, waiting := map[peer.Contact]bool{}, 0
	var ask func(now peer.Time, list contacts)
	ask = func(now peer.Time, list contacts) {
		for _, to := range list {
			if asked[to] || n.isSelf(to.ID) || len(asked) == peer.WindowSize+maxContacts {
				continue
			}
			asked[to] = true
			waiting++
			request(n, now, to, kindCensus, keyList(keys), promptly, func(now peer.Time, c census, _ call.Reply) {
				for i := range keys {
					if c.has(i) {
						sources[i] = append(sources[i], to)
					}
				}
				ask(now, c.strays)
				if waiting--; waiting == 0 {
					n.queueRepairs(now, keys, sources, len(asked))
				}
			})
		}
	}
	slice := placement.SliceOf(keys[0])
	ask(now, append(contactsOf(n.duty.stretchAt(slice).Window), n.straysAt(now, slice, maxContacts)...))
	if waiting == 0 {
		n.queueRepairs(now, keys, sources, 0)
	}
}

func (n *Node) queueRepairs(now peer.Time, keys []blob.Key, sources []contacts, asked int) {
	r := &n.repair
	r.counting = false
	futile := 0
	for i, key := range keys {
		if len(sources[i]) > 0 {
			r.queue = append(r.queue, shortage{key, sources[i]})
			continue
		}
		futile++
		r.thwarted.Add(key)
		delete(r.underway, key)
		r.sweepAgain(now)
	}
	n.askedInVain(now, asked*(len(blob.Key{})*len(keys)+envelopes)*futile/len(keys))
	slices.SortStableFunc(r.queue, func(a, b shortage) int { return len(a.sources) - len(b.sources) })
	n.alarms.Set(now, n.repairCopies)
}

func (n *Node) repairCopy(now peer.Time, s shortage) {
	r := &n.repair
	if !n.lacks(s.key) {
		delete(r.underway, s.key)
		return
	}
	r.fetching++
	n.fetchCopy(now, s.key, ForRepair, s.sources, func(now peer.Time, err error) {
		r.fetching--
		delete(r.underway, s.key)
		if errors.Is(err, ErrNoRoom) {
			r.restAt = now + firstRetry
			n.surplus.pressed = true
			r.thwarted.Add(s.key)
			n.findStandIn(now, s)
		}
		if err != nil {
			r.sweepAgain(now)
		} else {
			r.thwarted.Remove(s.key)
			n.stats.Missing = max(0, n.stats.Missing-1)
		}
		n.alarms.Set(now, n.repairCopies)
	})
}

// findStandIn is for a holder with no room. Shedding is slow and goes by averages, so if the blob is short
// of copies it asks the other keepers, the least crowded first, until one keeps it instead.
func (n *Node) findStandIn(now peer.Time, s shortage) {
	stretch := n.duty.stretchAt(placement.SliceOf(s.key))
	if stretch == nil {
		return
	}
	n.askedInVain(now, len(stretch.Window)*len(s.key)) // its part of the census
	if len(s.sources) >= placement.Copies {
		return
	}
	line := slices.DeleteFunc(slices.Clone(stretch.line), func(k peer.Info) bool {
		return n.isSelf(k.ID) || slices.Contains(s.sources, k.Contact)
	})
	slices.SortStableFunc(line, func(a, b peer.Info) int { return int(a.Shed) - int(b.Shed) })
	var ask func(now peer.Time, line contacts)
	ask = func(now peer.Time, line contacts) {
		if len(line) == 0 {
			return
		}
		o := order{key: s.key, sources: s.sources, standIn: true}
		request(n, now, line[0], kindStore, o, standInLimit, func(now peer.Time, r receipt, _ call.Reply) {
			if r != granted {
				const askCost = 250 // bytes
				n.askedInVain(now, askCost)
				ask(now, line[1:])
			}
		})
	}
	ask(now, contactsOf(line))
}

func (n *Node) askedInVain(now peer.Time, bytes int) {
	n.repair.futile.Spend(now, bytes)
	n.stats.UpkeepBytes += int64(bytes)
}

package capacity

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/replica/repair"
)

// A process is one run of a node that keeps or has copies. Its decisions are the shipped repair.Keeper's.
// As that one's Host it is a model: questions are answered from the truth, and a body is a flow of bytes.
type process struct {
	*machine
	s          *storage
	keeper     *repair.Keeper
	seen       []peer.Info // the keepers around it, from which its stretches were drawn
	stretches  placement.Stretches
	standingIn bool
}

const (
	roundTrip = 60 * time.Millisecond
	// Repair's rates, in bytes a second each way: half of a laptop's link, and a fifth of a lab machine's.
	laptopRate, labRate = 50e6 / 8, 200e6 / 8
)

// scaled is the node's pace, for keys that each stand for many blobs. A queue that looks a thousand blobs
// ahead sees less than one such key, so the simulation gets no more foresight than a node has.
func scaled(pace repair.Pace, blobs int) repair.Pace {
	pace.Rest *= time.Duration(max(1, blobs/pace.Fetches))
	for _, count := range []*int{&pace.Fetches, &pace.Deletions, &pace.Census, &pace.Lookahead} {
		*count = max(1, *count/blobs)
	}
	for _, a := range []*peer.Allowance{&pace.Retries, &pace.Vouches} {
		a.Rate, a.Burst = a.Rate/float64(blobs), a.Burst/float64(blobs)
	}
	return pace
}

// look follows the process's view of the keepers, as replica does.
func (p *process) look(now peer.Time, view peer.Keepers) {
	if slices.Equal(view.List, p.seen) {
		return
	}
	p.seen = append(p.seen[:0], view.List...)
	if stretches := placement.StretchesOf(view, p.ID); !stretches.Equal(p.stretches) {
		p.stretches = stretches
		p.keeper.Assign(now, stretches)
	}
}

// at calls do then, unless the process has ended.
func (p *process) at(then peer.Time, do func(peer.Time)) {
	p.s.alarms.Set(then, func(now peer.Time) {
		if p.running == p {
			do(now)
		}
	})
}

func (p *process) Soon(now peer.Time, do func(peer.Time)) { p.at(now, do) }

// Census finds every live copy, as if all strays had reported.
func (p *process) Census(now peer.Time, keys []blob.Key, window []peer.Info, done func(peer.Time, [][]peer.Contact, int)) {
	holders := make([][]peer.Contact, len(keys))
	for i, key := range keys {
		for _, m := range p.s.byKey[key].copies {
			if m.live {
				holders[i] = append(holders[i], m.Contact)
			}
		}
	}
	p.at(now+roundTrip, func(now peer.Time) { done(now, holders, len(window)*len(keys)*len(blob.Key{})) })
}

func (p *process) Fetch(now peer.Time, key blob.Key, sources []peer.Contact, done func(peer.Time, repair.Outcome, int64)) {
	p.pull(now, p.s.byKey[key], sources, func(now peer.Time, outcome repair.Outcome) {
		p.at(now, func(now peer.Time) { done(now, outcome, p.s.weight) })
	})
}

// pull calls done even if the process ends meanwhile.
func (p *process) pull(now peer.Time, b *sample, sources []peer.Contact, done func(peer.Time, repair.Outcome)) {
	s, end := p.s, now+roundTrip
	if !s.hasRoom(p.machine) {
		s.alarms.Set(end, func(now peer.Time) { done(now, repair.NoRoom) })
		return
	}
	senders, near := b.senders(sources, p.Campus)
	for _, m := range senders {
		share := float64(s.weight) / float64(len(senders))
		end = max(end, m.carry(&m.uplinkFree, now, share), p.carry(&p.downlinkFree, now, share))
	}
	s.alarms.Set(end, func(now peer.Time) {
		switch left, _ := b.senders(sources, p.Campus); {
		case len(senders) == 0 || len(left) == 0 || p.running != p:
			done(now, repair.NoSource)
		case !s.hasRoom(p.machine):
			done(now, repair.NoRoom)
		default:
			s.noteRepair(near)
			p.keeper.Keep(b.key)
			p.store(b)
			done(now, repair.Stored)
		}
	})
}

// senders are those of the sources that can send the blob now: the ones on the campus, if there are any.
func (b *sample) senders(sources []peer.Contact, campus peer.Campus) (senders []*machine, near bool) {
	senders = slices.DeleteFunc(slices.Clone(b.copies), func(m *machine) bool { return !m.live || !slices.Contains(sources, m.Contact) })
	if near = slices.ContainsFunc(senders, func(m *machine) bool { return m.Campus == campus }); near {
		senders = slices.DeleteFunc(senders, func(m *machine) bool { return m.Campus != campus })
	}
	return senders, near
}

// carry queues bytes on one direction of the machine's link, and returns when they will have passed.
func (m *machine) carry(free *peer.Time, now peer.Time, bytes float64) peer.Time {
	rate := laptopRate
	if m.lab {
		rate = labRate
	}
	*free = max(*free, now) + time.Duration(bytes/rate*float64(time.Second))
	return *free
}

func (p *process) AskToStandIn(now peer.Time, keeper peer.Contact, key blob.Key, _ int64, sources []peer.Contact, done func(peer.Time, bool)) {
	answer := func(now peer.Time, stored bool) { p.at(now+roundTrip, func(now peer.Time) { done(now, stored) }) }
	switch other := p.s.processOf(keeper); {
	case other == nil || !other.Keeper || other.standingIn:
		answer(now, false)
	case other.held.Has(key):
		other.keeper.Keep(key)
		answer(now, true)
	default:
		other.standingIn = true
		other.pull(now, p.s.byKey[key], sources, func(now peer.Time, outcome repair.Outcome) {
			other.standingIn = false
			answer(now, outcome == repair.Stored)
		})
	}
}

func (p *process) Keepers() []peer.Info { return p.seen }

// AskForStock is of stores that never rot, and never come back empty.
func (p *process) AskForStock(now peer.Time, _ peer.Contact, _ []blob.Key, done func(peer.Time, repair.Stock)) {
	done(now, repair.Stock{Heard: true, LostAt: -1})
}

// AskToVouch takes as long as the node's deletions would, of all the blobs that the key stands for.
func (p *process) AskToVouch(now peer.Time, keeper peer.Contact, key blob.Key, done func(peer.Time, bool)) {
	takes := roundTrip * time.Duration(max(1, p.s.blobsEach/repair.NodePace().Deletions))
	p.at(now+min(takes, repair.VouchLimit), func(now peer.Time) {
		other := p.s.processOf(keeper)
		done(now, other != nil && other.held.Has(key) && other.keeper.Staying(key))
	})
}

func (p *process) Locate(now peer.Time, slice placement.Slice, done func(peer.Time, []peer.Info)) {
	window, _ := placement.Window(p.s.fleet.view, slice)
	done(now, window)
}

func (p *process) Delete(key blob.Key) {
	b := p.s.byKey[key]
	b.copies = slices.DeleteFunc(b.copies, func(m *machine) bool { return m == p.machine })
}

func (p *process) Space() (used, limit int64) { return p.s.used(p.machine), p.disk }
func (p *process) Banned(blob.Key) bool       { return false }

package operator

import (
	"maps"
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/wire"
)

// A call-up has every member on the ring bring its old records to their keepers (bring.go). It goes down a tree:
// the first keeper of an arc answers for the rest of it, and divides that. Thousands of leaders may need one at once,
// so their requests go up another tree, and each node on the way passes one on for all who have asked it.

// A task is one node's part in a call-up.
type task struct {
	// last ends the arc that it answers for, from itself on.
	last ring.ID
	// If it answers for the whole ring instead, level is one more than its distance from the root.
	level uint8
}

// A callUp asks for a round of a task that begins after the request. If that takes long, the reply is a ticket to ask again with.
type callUp struct {
	task
	ticket
}

// A ticket is the number of a round. As a reply, zero says that the round is over.
type ticket uint64

// onlySelf is the last reply of a member that is no keeper, and leaves the rest to its caller. Laptops may not reach each other.
const onlySelf ticket = math.MaxUint32

// notNow is the reply of a member that has had too many requests. The caller's ticket stays good.
const notNow ticket = math.MaxUint64

func (m ticket) Write(w *wire.Writer) { w.Uvarint(uint64(m)) }
func (m *ticket) Read(r *wire.Reader) { *m = ticket(r.Uvarint()) }
func (m callUp) Write(w *wire.Writer) { w.U64(uint64(m.last)); w.U8(m.level); m.ticket.Write(w) }
func (m *callUp) Read(r *wire.Reader) {
	m.last, m.level = ring.ID(r.U64()), min(r.U8(), maxLevel)
	m.ticket.Read(r)
}

const (
	// An arc is divided in four on the way down, and sixteen are joined on the way up.
	arcParts, levelBits, maxLevel = 4, 4, 5
	// A node has a few tasks, and a few dozen callers for each.
	maxTasks, maxCallers = 64, 1024
)

// rounds does one piece of work again and again, each time for all who have asked since it last began.
type rounds struct {
	work                 func(now peer.Time, done func(peer.Time))
	wanted, begun, ended ticket
	waiting              []waiter
}

type waiter struct {
	ticket
	done func(peer.Time)
}

// join calls done after a round: the one of an earlier ticket, or else the next. It returns that round's ticket.
func (o *Operator) join(now peer.Time, r *rounds, t ticket, done func(peer.Time)) ticket {
	if t == 0 || t > r.begun {
		t = r.begun + 1
	}
	if t <= r.ended {
		done(now)
		return t
	}
	if r.wanted == r.ended {
		o.beginRound(now+budget.Answer, r)
	}
	r.wanted, r.waiting = max(r.wanted, t), append(r.waiting, waiter{t, done})
	return t
}

func (o *Operator) beginRound(at peer.Time, r *rounds) {
	o.Alarms.Set(at, func(now peer.Time) {
		r.begun++
		r.work(now, func(now peer.Time) {
			if r.ended++; r.wanted > r.ended {
				o.beginRound(max(now, at+budget.Call), r)
			}
			waiting := slices.Clone(r.waiting)
			r.waiting = slices.DeleteFunc(r.waiting, func(w waiter) bool { return w.ticket <= r.ended })
			for _, w := range waiting {
				if w.ticket <= r.ended {
					w.done(now)
				}
			}
		})
	})
}

// callUpAll calls done once every member on the ring that answers, and may store, has brought its records since now.
func (o *Operator) callUpAll(now peer.Time, done func(peer.Time)) {
	o.askAbove(now, uint8(max(1, math.Log2(o.Overlay.Population())/levelBits)), done)
}

// askAbove leaves the whole ring to the first member that shares some leading bits with this one. At level 1, that is the root.
func (o *Operator) askAbove(now peer.Time, level uint8, done func(peer.Time)) {
	first := o.Self.ID &^ (ring.Whole.Last >> (levelBits * (level - 1)))
	o.assign(now, ring.Arc{First: first, Last: o.Self.ID}, task{level: level}, done)
}

func (o *Operator) perform(now peer.Time, t task, done func(peer.Time)) {
	switch {
	case t.level > 1:
		o.askAbove(now, t.level-1, done)
	case t.level == 1:
		o.assign(now, ring.Arc{First: o.Self.ID, Last: o.Self.ID}, task{last: o.Self.ID - 1}, done)
	case t.last == o.Self.ID: // it asks nobody, or two that took each other for no keepers would wait for each other
		o.bringForCallUp(now, done)
	default:
		one := rpc.Countdown(now, 2+arcParts, done)
		o.bringForCallUp(now, one)
		o.askNeighbours(now, one)
		width := ring.ID(o.Self.ID.DistanceTo(t.last) / arcParts)
		for i, after := ring.ID(arcParts), o.Self.ID; i > 0; i-- {
			last := t.last - (i-1)*width
			if last == after {
				one(now)
				continue
			}
			o.assign(now, ring.Arc{First: after + 1, Last: last}, task{last: last}, one)
			after = last
		}
	}
}

// askNeighbours has a keeper call up those around it that are no keepers, whoever's arc they are on: nobody else may reach them.
// It spares those that have answered lately, and all its tasks wait for one answer.
func (o *Operator) askNeighbours(now peer.Time, done func(peer.Time)) {
	maps.DeleteFunc(o.calledUp, func(_ ring.ID, at peer.Time) bool { return now-at > budget.Refresh/2 })
	others := slices.DeleteFunc(o.Overlay.Neighbours(), func(n peer.Info) bool { return n.Keeper || o.calledUp[n.ID] != 0 })
	one := rpc.Countdown(now, len(others), done)
	for _, n := range others {
		if o.awaiting[n.ID] = append(o.awaiting[n.ID], one); len(o.awaiting[n.ID]) > 1 {
			continue
		}
		o.ask(now, n.Contact, callUp{task: task{last: n.ID}}, func(now peer.Time, _ bool) {
			tasks := o.awaiting[n.ID]
			o.calledUp[n.ID] = now
			delete(o.awaiting, n.ID)
			for _, answered := range tasks {
				answered(now)
			}
		})
	}
}

// ask waits for a member to do its part, and tells whether that was the whole task.
func (o *Operator) ask(now peer.Time, to peer.Contact, m callUp, done func(now peer.Time, isDone bool)) {
	rpc.Call(o.Calls, now, to, rpc.CallUp, m, func(now peer.Time, round ticket, reply rpc.Reply) {
		if answered := reply.OK && reply.From.MayStore && round != onlySelf; answered && round != 0 || !answered && to.ID == o.Self.ID {
			if round != notNow {
				m.ticket = round
			}
			o.Alarms.Set(now+budget.Call, func(now peer.Time) { o.ask(now, to, m, done) })
		} else {
			done(now, answered)
		}
	})
}

// assign asks the members of an arc in turn, until a keeper does the task. It calls done after that, or if there is none.
func (o *Operator) assign(now peer.Time, arc ring.Arc, t task, done func(peer.Time)) {
	o.findFirst(now, arc, 0, func(now peer.Time, first peer.Info) {
		if !arc.Contains(first.ID) { // the ring may have yet to show this node
			first = o.Overlay.Self()
		}
		if !arc.Contains(first.ID) {
			done(now)
			return
		}
		rest := ring.Arc{First: first.ID + 1, Last: arc.Last}
		if t.level == 0 && !first.Keeper && first.ID != o.Self.ID && first.ID != arc.Last { // or the times of a row of former keepers would add up
			both := rpc.Countdown(now, 2, done)
			o.ask(now, first.Contact, callUp{task: task{last: first.ID}}, func(now peer.Time, _ bool) { both(now) })
			o.assign(now, rest, t, both)
			return
		}
		o.ask(now, first.Contact, callUp{task: t}, func(now peer.Time, isDone bool) {
			if isDone || first.ID == arc.Last {
				done(now)
			} else {
				o.assign(now, rest, t, done)
			}
		})
	})
}

// findFirst finds the first member from an arc's start, which may lie beyond its end. Lookups that end behind a cut always fail.
// It then makes do with the first keeper in its view, or beyond that moves on by about one member.
func (o *Operator) findFirst(now peer.Time, arc ring.Arc, failed int, done func(peer.Time, peer.Info)) {
	take := func(now peer.Time, found peer.Found) {
		view := o.Overlay.Keepers()
		rest := ring.Arc{First: arc.First + ring.ID(failed/2)*(ring.Whole.Last/ring.ID(2+o.Overlay.Population())), Last: arc.Last}
		switch {
		case found.OK:
			done(now, found.Owner)
		case failed > 0 && view.Arc.Contains(arc.First) && len(view.From(arc.First, 1)) > 0:
			done(now, view.From(arc.First, 1)[0])
		case !arc.Contains(rest.First):
			done(now, o.Overlay.Self())
		default:
			o.Alarms.Set(now+budget.Answer, func(now peer.Time) { o.findFirst(now, rest, (failed+1)%3, done) })
		}
	}
	o.Ceiling.Bill(func() { o.Overlay.Lookup(now, arc.First, false, take) })
}

func (o *Operator) serveCallUp(now peer.Time, from peer.Identity, m callUp, respond rpc.Respond) {
	over := ticket(0)
	if !o.Role.Current().Keeper && from.ID != o.Self.ID {
		if m.level > 0 || o.Index.Len() == 0 {
			respond(now, onlySelf)
			return
		}
		m.task, over, o.lastTaker = task{last: o.Self.ID}, onlySelf, from.ID
	}
	if len(o.tasks) == maxTasks {
		maps.DeleteFunc(o.tasks, func(_ task, its *rounds) bool { return its.wanted == its.ended })
	}
	if o.tasks[m.task] == nil && len(o.tasks) < maxTasks {
		o.tasks[m.task] = &rounds{work: func(now peer.Time, done func(peer.Time)) { o.perform(now, m.task, done) }}
	}
	its, answered := o.tasks[m.task], false
	if its == nil || len(its.waiting) >= maxCallers || !o.Budget.Grant(now, from.ID, budget.CallUps, 1) {
		respond(now, notNow)
		return
	}
	answer := func(now peer.Time, round ticket) {
		if !answered {
			answered = true
			respond(now, round)
		}
	}
	round := o.join(now, its, m.ticket, func(now peer.Time) { answer(now, over) })
	o.Alarms.SetUnless(now+rollTime, func() bool { return answered }, func(now peer.Time) { answer(now, round) })
}

// Package roster keeps a node's view of its own campus's homes: its lab machines up to a bound, and a few laptops that stand in for them.
//
// It is a T-Man view whose ranking is the same for the whole campus, so every member ends with the same view, and can
// name a key's home without asking anybody. The ranking also picks the partners. Each node follows a parent, which is
// a home that ranks before it, so the campus forms a tree. News goes up to the root and down to all, and a calm costs
// only a slow poll. A member overrules whatever is said of itself, and each home watches the next.
//
// The roster is a hint. A wrong one costs time, and never an answer.
package roster

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

const (
	// standIns is how many laptops are homes: those with the lowest ids. At 4% churn that is five changes a minute.
	// Beside enough labs they are only fewStandIns.
	standIns, fewStandIns = 64, 12
	// enoughLabs can be everybody's parents, and seldom all fail.
	enoughLabs = 8
	// A struck entry is kept for one to two memories, by when every node has polled several times.
	// A node that has heard nothing for that long may have missed one, and starts afresh.
	memory = 10 * time.Minute
)

// Host is the node's other views.
type Host interface {
	// Everybody lists all whom they know of.
	Everybody() []peer.Info
	// CampusSize estimates the members of the node's campus.
	CampusSize() float64
}

// Roster is one node's view.
type Roster struct {
	port    *gossip.Port
	host    Host
	private bool
	list    list
	epoch   uint32 // tells this process's serials from all others

	calmShare peer.Allowance // in bytes
	polls     pace
	upstream  upstream
	followers []follower
	pushes    pace
	pushAt    peer.Time
	urgent    uint32 // the serial of the latest change that every reader needs at once
	urgentAt  peer.Time

	suspects  []suspect
	strangers []stranger
	enquiries peer.Allowance // of other campuses
	greetings peer.Allowance // of strangers
	watchAt   peer.Time

	patientUntil peer.Time // it strikes nobody before
	labsChanged  bool      // since the last Save
	saveAt       peer.Time

	claims       peer.Allowance // of words on itself, since a clone or a liar may contradict each
	heardAt      peer.Time      // when a member of the campus last spoke of the roster
	forgetAt     peer.Time
	forgetSerial uint32
}

// New makes the view of a node that knows nobody. A private node is never a home.
func New(now peer.Time, port *gossip.Port, host Host, private bool) *Roster {
	return &Roster{
		port: port, host: host, private: private, epoch: max(1, port.Rand.Uint32()),
		upstream: upstream{nextAt: now}, pushAt: peer.Never, watchAt: now, heardAt: now, forgetAt: now + memory,
		calmShare: peer.Allowance{Burst: 6000, Rate: 150},
		enquiries: peer.Allowance{Burst: 8, Rate: 1.0 / 30},
		greetings: peer.Allowance{Burst: maxStrangers, Rate: 1.0 / 20},
		claims:    peer.Allowance{Burst: 4, Rate: 1.0 / 10},
	}
}

// Count is how many labs and stand-ins the node knows of.
func (r *Roster) Count() (labs, standIns int) {
	return len(r.list.byPost[lab]), len(r.list.byPost[standIn])
}

// Receive handles the roster's messages. Other campuses have no say in it, and learn nothing of it.
func (r *Roster) Receive(now peer.Time, m *gossip.Message) {
	switch {
	case r.port.Standing == gossip.Untested && !m.Answers():
	case m.From.Campus == r.port.Self.Campus:
		r.receiveFromCampus(now, m)
	case m.Kind == gossip.Hail:
		r.showTheWay(now, m)
	case m.Kind == gossip.HailReply:
		r.takeTheWay(now, m)
	}
}

func (r *Roster) receiveFromCampus(now peer.Time, m *gossip.Message) {
	r.age(now)
	r.heardAt = now
	switch m.Kind {
	case gossip.Roster:
		r.servePoll(now, m)
	case gossip.RosterReply, gossip.RosterNews:
		r.takePage(now, m)
	case gossip.Compare:
		r.serveExcerpt(now, m)
	case gossip.CompareReply:
		r.takeDifference(now, m)
	case gossip.Hail, gossip.HailReply:
		r.takeHail(now, m)
	}
	r.Tick(now)
}

// Tick does what has fallen due.
func (r *Roster) Tick(now peer.Time) {
	r.age(now)
	if r.port.Standing != gossip.Untested {
		r.claimPost(now)
		r.watch(now)
	}
	r.greet(now)
	r.follow(now)
	r.push(now)
}

func (r *Roster) age(now peer.Time) {
	if now-r.heardAt > memory {
		r.list, r.epoch, r.heardAt = list{}, max(1, r.port.Rand.Uint32()), now
		r.upstream, r.followers, r.suspects, r.urgent, r.forgetSerial = upstream{nextAt: now}, nil, nil, 0, 0
	}
	if now >= r.forgetAt {
		r.list.forgetStruck(r.forgetSerial)
		r.forgetAt, r.forgetSerial = now+memory, r.list.serial
	}
}

// takeTurn reports whether the node has room for an exchange of so many words. The roster's calm share is always there,
// since without a roster every get crosses the uplink.
func (r *Roster) takeTurn(now peer.Time, words int) bool {
	const emptyExchange, perWord = 150, 16 // IP bytes
	if r.port.Affords(now, upkeep.Routine) {
		return true
	}
	if !r.calmShare.Allows(now) {
		return false
	}
	r.calmShare.Spend(now, emptyExchange+perWord*words)
	return true
}

// takeTurnFor is takeTurn for a follower. Half of the calm share is kept for labs, through which all the rest get their news.
func (r *Roster) takeTurnFor(now peer.Time, isLab bool, words int) bool {
	if !isLab && r.calmShare.Left(now) < int(r.calmShare.Burst)/2 {
		return r.port.Affords(now, upkeep.Routine)
	}
	return isLab && r.port.Affords(now, upkeep.Holders) || r.takeTurn(now, words)
}

// A pace has rare news passed on at once, and a stream of it in ever larger batches.
type pace struct {
	last peer.Time
	gap  time.Duration
}

const leastGap, mostGap = 50 * time.Millisecond, 2 * time.Second

func (p *pace) next(now peer.Time) peer.Time { return max(now+leastGap, p.last+p.gap) }

func (p *pace) step(now peer.Time) {
	if now-p.last > p.gap+mostGap {
		p.gap = 0
	}
	p.last, p.gap = now, min(max(2*p.gap, leastGap), mostGap)
}

// Drop strikes a member that has been expelled.
func (r *Roster) Drop(now peer.Time, id ring.ID) {
	if r.list.has(id) {
		r.report(now, strike(id))
	}
}

// claimPost corrects what the roster says of this node.
func (r *Roster) claimPost(now peer.Time) {
	own, listed := r.ownWord(), r.list.wordOn(r.port.Self.ID)
	knowsAddr := gossip.Dialable(r.port.Self.Addr)
	switch {
	case own == listed, own.post == listed.post && !knowsAddr:
	case own.post == struck && listed.Addr != r.port.Self.Addr: // that may be a clone, and is its watcher's business
	case r.claims.Allows(now):
		r.claims.Spend(now, 1)
		r.report(now, own)
		r.trim(now)
	}
}

func (r *Roster) ownWord() word {
	self := r.port.Self
	if r.private || r.port.Standing != gossip.Member {
		return strike(self.ID)
	}
	// Until it has a copy, every laptop would find room among the stand-ins.
	if p := r.postFor(self); p == lab || p == standIn && r.upstream.informed {
		return word{self.Contact, p}
	}
	return strike(self.ID)
}

// postFor is the post that a willing member ought to have.
func (r *Roster) postFor(member peer.Info) post {
	switch {
	case member.Stable && member.Keeper && r.hasPlace(lab, most[lab], member.ID):
		return lab
	case !member.Stable && r.hasPlace(standIn, r.standInsWanted(), member.ID): // a lab that does not keep is about to close
		return standIn
	}
	return struck
}

// hasPlace reports whether a member is among the first so many of a post: labs by lot, and stand-ins by id. A vacancy is for the few that are likely to come next,
// or the whole campus would apply.
func (r *Roster) hasPlace(p post, places int, id ring.ID) bool {
	listed := r.list.byPost[p]
	if len(listed) < places/2 {
		return true
	}
	own, last := uint64(id), uint64(listed[len(listed)-1].ID)
	if p == lab {
		own, last = lotOf(id), lotOf(r.list.lastLab)
	}
	likelyEnd := float64(last) * float64(places+1) / float64(len(listed))
	return own <= last || len(listed) < places && float64(own) <= likelyEnd
}

// report takes news that the parent has yet to hear.
func (r *Roster) report(now peer.Time, w word) {
	if e := r.list.find(w.ID); e == nil || e.word() != w {
		r.change(now, w, owed)
		r.pollSoon(now)
	}
}

func (r *Roster) change(now peer.Time, w word, a accord) {
	ofLab := w.post == lab || r.list.wordOn(w.ID).post == lab
	r.list.set(w, a)
	if r.labsChanged = r.labsChanged || ofLab; ofLab || !r.hasEnoughLabs() {
		r.urgent, r.urgentAt = r.list.serial, now
	}
	r.acquit(w.ID)
	if u := &r.upstream; w.ID == u.parent.ID && w.post == struck && a == owed { // it has found so itself
		u.parent, u.tries = peer.Contact{}, 0
		r.pollSoon(now)
	}
	if len(r.followers) > 0 {
		r.pushAt = min(r.pushAt, r.pushes.next(now))
		r.port.WakeAt(r.pushAt)
	}
}

func (r *Roster) hasEnoughLabs() bool { return len(r.list.byPost[lab]) >= enoughLabs }

func (r *Roster) standInsWanted() int {
	if r.hasEnoughLabs() {
		return fewStandIns
	}
	return standIns
}

// trim strikes the stand-ins that others have displaced.
func (r *Roster) trim(now peer.Time) {
	for len(r.list.byPost[standIn]) > r.standInsWanted() && !r.upstream.comparison.underWay {
		r.report(now, strike(r.list.at(r.list.len()-1).ID))
	}
}

package outage

import (
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/quorum"
)

// maxLooks is how often a blob is asked after, since its other copies may be on their way.
const maxLooks = 3

// A hearing is one machine's look at a plan that stops it.
type hearing struct {
	*Service
	plan    Plan
	respond rpc.Respond
	opinion opinion

	running  []quorum.Member
	stayers  map[ring.ID]stayer
	doubtful keyset.Keys // have no copy that a digest has shown
}

// A stayer is a partner that has answered, and that neither stops nor is giving its copies away.
type stayer struct {
	peer.Contact
	agrees bool // on all the blobs that the two share
}

func (s *Service) serveStop(now peer.Time, from peer.Identity, plan Plan, respond rpc.Respond) {
	witnesses := s.witnesses()
	if !from.MayStore && !from.MayPublish { // one token can be hundreds of readers, so they have one quota
		from.ID = 0
	}
	if !s.Budget.Grant(now, from.ID, budget.Scans, s.Inventory.Len()+(1+len(witnesses))*budget.ScansPerCall) {
		respond(now, opinion{obstacle: Busy})
		return
	}
	h := &hearing{Service: s, plan: plan, respond: respond, stayers: map[ring.ID]stayer{}}
	one := rpc.Countdown(now, len(witnesses), h.judge)
	for _, witness := range witnesses {
		if !witness.Addr.IsValid() && s.Budget.Grant(now, from.ID, budget.Scans, rpc.LookupCalls*budget.ScansPerCall) {
			s.Directory.Seek(now, witness.ID, func(now peer.Time, at peer.Contact) { h.muster(now, at, one) })
		} else {
			h.muster(now, witness, one)
		}
	}
}

func (h *hearing) muster(now peer.Time, witness peer.Contact, done func(peer.Time)) {
	if !witness.Addr.IsValid() {
		done(now)
		return
	}
	rpc.Call(h.Calls, now, witness, rpc.Muster, keyset.Keys{}, func(now peer.Time, m presence, reply rpc.Reply) {
		if reply.OK {
			h.note(reply.From, m)
		}
		done(now)
	})
}

// witnesses are those who share a blob or a configuration with this node. In a fleet that has grown, some are beyond its view, and have no address.
func (s *Service) witnesses() (witnesses []peer.Contact) {
	ids := s.Inventory.Partners()
	for _, history := range s.Reconfig.Duties() {
		for _, m := range history.Pending() {
			ids = append(ids, m.ID)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id != s.Self.ID && s.Self.MayStore {
			witnesses = append(witnesses, s.Partners.Contact(id))
		}
	}
	return witnesses
}

func (s *Service) serveMuster(now peer.Time, from peer.Identity, keys keyset.Keys, respond rpc.Respond) {
	role := s.Role.Current()
	respond(now, presence{
		disk: s.Index.Member.Disk, incarnation: s.Index.Member.Incarnation, keeps: (role.Keeper || role.Stable) && !s.Role.Draining,
		shared: s.Inventory.Shared(from.ID), has: keys.Where(s.Inventory.Has),
	})
}

func (h *hearing) note(from peer.Identity, m presence) {
	h.running = append(h.running, quorum.Member{ID: from.ID, Campus: from.Campus, Disk: m.disk, Incarnation: m.incarnation})
	_, inView := h.Directory.InView(from.ID)
	switch stops := h.plan.stops(from.ID, from.Campus); {
	case stops && !inView && len(h.opinion.mates) < peer.WindowSize:
		h.opinion.mates = append(h.opinion.mates, from.Contact)
	case !stops && m.keeps:
		h.stayers[from.ID] = stayer{from.Contact, m.shared == h.Inventory.Shared(from.ID)}
	}
}

func (h *hearing) object(obstacle Obstacle) { h.opinion.obstacle = max(h.opinion.obstacle, obstacle) }

func (h *hearing) judge(now peer.Time) {
	h.judgeVotes()
	for _, lab := range h.Partners.Missed(now) {
		if h.plan.ForGood && h.plan.stops(lab.ID, lab.Campus) && !h.isAccountedFor(lab.ID) {
			h.object(Unlisted)
		}
	}
	env.Scan(h.Env, now, h.Inventory.From, ring.Whole, h.judgeCopy, func(now peer.Time) { h.askAfterDoubtful(now, maxLooks) })
}

func (h *hearing) isAccountedFor(id ring.ID) bool {
	return h.Index.Orders.Gone[id] != 0 || slices.ContainsFunc(h.running, func(m quorum.Member) bool { return m.ID == id })
}

func (h *hearing) judgeVotes() {
	if h.Role.Current().Keeper && !h.Reconfig.Voting() {
		h.object(Unsettled)
	}
	stops := func(m quorum.Member) bool { return h.plan.stops(m.ID, m.Campus) }
	vouchedFor := h.Index.Orders.Standing && !h.plan.ForGood
	for _, history := range h.Reconfig.Duties() {
		records, retires := history.Without(h.Index.Member, stops, h.running, h.Index.Orders)
		if !records {
			h.object(StopsPuts)
		}
		if !retires && !vouchedFor {
			h.object(NeedsVouch)
		}
	}
}

func (h *hearing) judgeCopy(key blob.Key, others []ring.ID) {
	believed, shown := 0, false
	for _, id := range others {
		if holder, stays := h.stayers[id]; stays {
			believed, shown = believed+1, shown || holder.agrees
		}
	}
	h.opinion.leavesOne = h.opinion.leavesOne || believed == 1
	switch {
	case shown:
	case believed == 0 && !h.Inventory.Putting(key):
		h.object(Strands)
	case len(h.doubtful) < keyset.MaxKeys:
		h.doubtful = append(h.doubtful, key)
	default:
		h.object(Unsettled)
	}
}

// askAfterDoubtful asks the stayers about those blobs by their keys, and then answers.
func (h *hearing) askAfterDoubtful(now peer.Time, looks int) {
	if len(h.doubtful) > 0 && looks == 0 {
		h.object(Unsettled)
	}
	if len(h.doubtful) == 0 || h.opinion.obstacle != NoObstacle {
		h.respond(now, h.opinion)
		return
	}
	questions, found := map[ring.ID]keyset.Keys{}, map[blob.Key]bool{}
	for _, key := range h.doubtful {
		for _, id := range h.Inventory.Others(key) {
			if _, stays := h.stayers[id]; stays {
				questions[id] = append(questions[id], key)
			}
		}
	}
	one := rpc.Countdown(now, len(questions), func(now peer.Time) {
		h.doubtful = slices.DeleteFunc(h.doubtful, func(key blob.Key) bool { return found[key] })
		if len(h.doubtful) > 0 {
			now += budget.Answer
		}
		h.Alarms.Set(now, func(now peer.Time) { h.askAfterDoubtful(now, looks-1) })
	})
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		rpc.Call(h.Calls, now, h.stayers[id].Contact, rpc.Muster, questions[id], func(now peer.Time, m presence, _ rpc.Reply) {
			for i, key := range questions[id] {
				found[key] = found[key] || m.has.Has(i)
			}
			one(now)
		})
	}
}

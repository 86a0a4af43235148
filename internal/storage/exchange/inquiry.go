package exchange

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/belief"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// maxMembersAsked bounds the lookups that one rumour can cause.
const maxMembersAsked = 2 * peer.WindowSize

// An inquiry asks a rumour's witnesses, one by one.
type inquiry struct {
	*belief.Rumour
	question report.Report
	done     func(now peer.Time, confirmed bool)
	joined   []func(peer.Time) // see joinInquiry
}

func (x *Exchanger) questionOn(p partition.ID) report.Report {
	return x.Compose(partition.Span{First: p, Last: p}, nil).AsQuestion()
}

// inquire calls done once.
func (x *Exchanger) inquire(now peer.Time, r *belief.Rumour, done func(now peer.Time, confirmed bool)) {
	x.judge.OrderWitnesses(now, r)
	q := &inquiry{Rumour: r, question: x.questionOn(r.First), done: done}
	x.inquiries = append(x.inquiries, q)
	x.askWitness(now, q, r.Asked())
}

// joinInquiry reports whether witnesses are being asked about the same rumour, and then has next called when that ends.
// After a heal every follower tells of the same at once.
func (x *Exchanger) joinInquiry(r *belief.Rumour, next func(peer.Time)) bool {
	for _, q := range x.inquiries {
		if r.SaysTheSameAs(q.Rumour) {
			q.joined = append(q.joined, next)
			return true
		}
	}
	return false
}

func (x *Exchanger) askWitness(now peer.Time, q *inquiry, unasked []belief.Witness) {
	switch {
	case q.Needed == 0:
		x.endInquiry(now, q, true)
	case len(unasked) < q.Needed:
		x.askMembers(now, q)
	default:
		x.Call(now, unasked[0].Contact, q.question, func(now peer.Time, its *report.Report) {
			if its != nil {
				x.judge.Hear(q.Rumour, its.Runs[0].Value.History)
			}
			x.askWitness(now, q, unasked[1:])
		})
	}
}

// askMembers is the last resort of an inquiry: see belief.Judge.Unproved. Those that answer have been met, and are no strangers next time.
func (x *Exchanger) askMembers(now peer.Time, q *inquiry) {
	var members, answered []quorum.Member
	for _, c := range x.judge.Unproved(q.Rumour) {
		members = append(members, slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return slices.Contains(members, m) })...)
	}
	if len(members) == 0 || len(members) > maxMembersAsked {
		x.endInquiry(now, q, false)
		return
	}
	one := rpc.Countdown(now, len(members), func(now peer.Time) {
		x.endInquiry(now, q, !slices.ContainsFunc(q.Configs, func(c quorum.Config) bool { return !c.RetirableBy(answered) }))
	})
	for _, m := range members {
		x.Directory.Search(now, m.ID, func(now peer.Time, at peer.Contact, found bool) {
			if !found || m.ID == q.Teller {
				one(now)
				return
			}
			x.Call(now, at, q.question, func(now peer.Time, its *report.Report) {
				if its != nil && its.Member.Is(m) {
					answered = append(answered, m)
				}
				one(now)
			})
		})
	}
}

func (x *Exchanger) endInquiry(now peer.Time, q *inquiry, confirmed bool) {
	x.inquiries = slices.DeleteFunc(x.inquiries, func(other *inquiry) bool { return other == q })
	q.done(now, confirmed)
	for _, next := range q.joined {
		next(now)
	}
}

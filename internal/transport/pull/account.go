package pull

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

// A source reads and hashes a whole body before it sends any of it. So one reader's uploads may open only so
// many bytes that they do not use: wasteRate a second, a few percent of a core, after wasteBurst. Each byte sent pays
// for wasteEach, since an honest reader asks every holder and takes most from the nearest.
const wasteRate, wasteBurst, wasteEach = 64 << 20, 256 << 20, 4

// Waste is known only once an upload is over. Until then a reader's further bodies of a class wait while mostUnpaid would be passed,
// which is four of the largest, and usual ones beside them.
const mostUnpaid = wasteBurst + blob.MaxSize/2

// Once all readers together have wasted crowdWaste times as much, each is held to leanRate after leanBurst, which is the largest body.
// An honest reader seldom wastes that much at one source.
const crowdWaste, leanRate, leanBurst = 4, 1 << 20, blob.MaxSize

// An account is all that one reader has at a source. The uplink and the tables are shared out by account,
// so that a reader gains nothing by having many tickets or streams.
type account struct {
	grants  []*grant // oldest first
	uploads int
	unpaid  [traffic.Classes]int64 // by the uploads that are under way
	waste   peer.Allowance
	lean    peer.Allowance
	opensAt peer.Time              // when the waste is paid off
	turns   [traffic.Classes]int64 // the datagrams that it has had of each class
	lag     pullLag
	tally   uint64 // the last count of readers that it was in
}

func (s *Server) accountOf(reader ring.ID) *account {
	if s.accounts[reader] == nil {
		s.accounts[reader] = &account{waste: peer.Allowance{Rate: wasteRate, Burst: wasteBurst}, lean: peer.Allowance{Rate: leanRate, Burst: leanBurst}}
	}
	return s.accounts[reader]
}

// newGrant makes a blank grant, or takes the reader's oldest idle one if it has its fill.
func (s *Server) newGrant(a *account) (g *grant) {
	if len(a.grants) < maxGrantsEach {
		g = new(grant)
		s.byAge = append(s.byAge, g)
	} else {
		i := slices.IndexFunc(a.grants, func(g *grant) bool { return g.upload == nil })
		g = a.grants[i]
		a.grants = slices.Delete(a.grants, i, i+1)
		delete(s.grants, g.name)
	}
	a.grants = append(a.grants, g)
	return g
}

// makeRoom reports whether a reader may have one more upload. If all are taken, it refuses one of the reader
// that has most, or a few members could keep everybody else from a holder. A blob at risk does so for an open body too.
func (s *Server) makeRoom(a *account, class traffic.Class) bool {
	if a.uploads >= maxUploadsEach {
		return false
	}
	if len(s.uploads) >= maxUploads || class.AtRisk() && s.runningOut() {
		var victim *grant
		most := greed(a.uploads+1, class)
		for _, u := range s.uploads {
			if has := greed(u.grant.account.uploads, u.class); has > most && !u.busy && !u.ended() {
				victim, most = u.grant, has
			}
		}
		if victim != nil {
			s.refuse(victim)
		}
	}
	return len(s.uploads) < maxUploads
}

// greed is what a reader's uploads count for when places are short. A few for blobs at risk count for nothing, so no crowd keeps those out.
func greed(uploads int, class traffic.Class) int {
	if class.AtRisk() && uploads <= fewUploads {
		return 0
	}
	return uploads
}

func (s *Server) runningOut() bool { return s.RunningOut != nil && s.RunningOut() }

// A reader with up to fewUploads is trimmed only if it hardly pulls. trimGap lets the host close one body before the next is given up,
// and trimPause keeps the reader from opening another in its place.
const fewUploads, trimGap, trimPause = 4, 2 * time.Millisecond, time.Second

// trim takes an open body from a reader that hardly pulls, while the host is short of room for them. Once it is running out,
// the reader that has most loses one first. It may have far less than maxUploads, and an upload keeps its body for as long as it is pulled at all.
func (s *Server) trim(now peer.Time) {
	if s.Short == nil || now < s.trimAt || !s.Short() {
		return
	}
	if s.runningOut() {
		s.outUntil = now + uploadIdle
	}
	var victim *grant
	most := fewUploads
	for _, u := range s.uploads {
		if now < s.outUntil && u.sent > 0 && !u.busy && !u.ended() && u.grant.account.uploads > most {
			victim, most = u.grant, u.grant.account.uploads
		}
	}
	if victim == nil {
		victim = s.idlest(now)
	}
	if s.trimAt = now + trimGap; victim != nil {
		s.refuse(victim)
		victim.account.opensAt = max(victim.account.opensAt, now+trimPause)
	}
}

// idlest finds the open body whose reader has longest asked for less than any client would put up with, if there is one.
func (s *Server) idlest(now peer.Time) (victim *grant) {
	longest := trimIdle
	for _, u := range s.uploads {
		if idle := u.idle + now - u.sentAt; u.sent > 0 && !u.busy && !u.ended() && len(u.waiting) == 0 && idle > longest {
			victim, longest = u.grant, idle
		}
	}
	return victim
}

// trimIdle is several round trips.
const trimIdle = 500 * time.Millisecond

func (s *Server) forgetGrant(g *grant) {
	delete(s.grants, g.name)
	g.account.grants = slices.DeleteFunc(g.account.grants, func(other *grant) bool { return other == g })
	s.closeIfEmpty(g)
}

func (s *Server) closeIfEmpty(g *grant) {
	if len(g.account.grants) == 0 && g.account.uploads == 0 {
		delete(s.accounts, g.reader.ID)
	}
}

// settle charges an upload that is over for the opening of its body. A debt holds up the reader's
// next uploads, and refuses none.
func (s *Server) settle(u *Upload) {
	if u.sent == 0 {
		return
	}
	a, wasted := u.grant.account, int(u.Size-wasteEach*u.sent)
	a.unpaid[u.class] -= u.unpaid()
	for _, allowance := range []*peer.Allowance{&a.waste, &a.lean, &s.waste} {
		allowance.Spend(s.now, wasted)
	}
	a.lean.ForgiveBeyond(ticketLife)
	s.waste.ForgiveBeyond(ticketLife / 2)
	wait := a.waste.Wait(s.now)
	if !s.waste.Allows(s.now) {
		wait = max(wait, a.lean.Wait(s.now))
	}
	if wait > 0 {
		a.opensAt = max(a.opensAt, s.now+wait)
	}
}

// readyAt is when an upload may have its next batch, as far as its outlet, its class and its reader's conduct go.
func (s *Server) readyAt(u *Upload) peer.Time {
	at := max(s.hog.readyAt(u.grant.reader.ID), s.outletFor(s.now, u.grant).readyAt(u.class))
	switch a := u.grant.account; {
	case u.sent > 0:
		return at
	case a.unpaid[u.class]+u.Size > mostUnpaid:
		return peer.Never
	default:
		return max(at, a.opensAt)
	}
}

// unpaid is the part of an open body that the bytes sent have yet to pay for.
func (u *Upload) unpaid() int64 {
	if u.sent == 0 {
		return 0
	}
	return max(u.Size-wasteEach*u.sent, 0)
}

// turn is the count by which an upload waits for the uplink.
func (u *Upload) turn() *int64 { return &u.grant.account.turns[u.class] }

// readers counts the accounts that have an upload of some kind.
func (s *Server) readers(counts func(*Upload) bool) (n int) {
	s.tally++
	for _, u := range s.uploads {
		if a := u.grant.account; a.tally != s.tally && counts(u) {
			a.tally = s.tally
			n++
		}
	}
	return n
}

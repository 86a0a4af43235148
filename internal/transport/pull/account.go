package pull

import (
	"slices"

	"driftwood/internal/ring"
)

// An account is all that one reader has at a source. The uplink and the tables are shared out by account,
// so that a reader gains nothing by having many tickets or streams.
type account struct {
	grants  []*grant // oldest first
	uploads int
	// client and background count the datagrams that it has had of each kind, weighted.
	client, background int64
	tally              uint64 // the last count of readers that it was in
}

func (s *Server) accountOf(reader ring.ID) *account {
	if s.accounts[reader] == nil {
		s.accounts[reader] = new(account)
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
// that has most, or a few members could keep everybody else from a holder.
func (s *Server) makeRoom(a *account) bool {
	if a.uploads >= maxUploadsEach {
		return false
	}
	if len(s.uploads) >= maxUploads {
		var victim *grant
		most := a.uploads + 1
		for _, u := range s.uploads {
			if !u.busy && !u.ended() && u.grant.account.uploads > most {
				victim, most = u.grant, u.grant.account.uploads
			}
		}
		if victim != nil {
			s.refuse(victim)
		}
	}
	return len(s.uploads) < maxUploads
}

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

// turn is the count by which an upload waits for the uplink.
func (u *Upload) turn() *int64 {
	if u.background {
		return &u.grant.account.background
	}
	return &u.grant.account.client
}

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

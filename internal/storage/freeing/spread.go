package freeing

import (
	"errors"
	"slices"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// An owner sends its release to every keeper. One that missed it finds it by comparing its book with another's (Meyer, 2023).
// So every keeper comes to know all that is about to go, even of a release that a thief has shown to only a few.

const (
	// perPage releases take two datagrams.
	perPage = 8
	// sendsAtOnce bounds an owner's calls, most of which begin with a handshake.
	sendsAtOnce = 128
)

// ErrFewKeepers is a "retry later".
var ErrFewKeepers = errors.New("fewer than three keepers have taken the release: they may be out of reach, or of an earlier version")

// releases is a page of them.
type releases []member.Release

func (m releases) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, r := range m {
		r.Write(w)
	}
}

func (m *releases) Read(r *wire.Reader) {
	for range r.Count(perPage) {
		*m = append(*m, member.ReadRelease(r))
	}
}

// Send takes a release to all keepers, and tells how many have synced it. It calls done once.
func (s *Service) Send(now peer.Time, release member.Release, done func(now peer.Time, keepers, stored int, err error)) {
	s.Directory.All(now, func(now peer.Time, keepers []peer.Info, _ bool) {
		left, stored := keepers, 0
		one := rpc.Countdown(now, len(keepers), func(now peer.Time) {
			if stored < placement.SafeCopies {
				done(now, len(keepers), stored, ErrFewKeepers)
			} else {
				done(now, len(keepers), stored, nil)
			}
		})
		var next func(peer.Time)
		next = func(now peer.Time) {
			if len(left) == 0 {
				return
			}
			to := left[0].Contact
			left = left[1:]
			rpc.Call(s.Calls, now, to, rpc.Release, releases{release}, func(now peer.Time, has keyset.Bits, _ rpc.Reply) {
				if has.Has(0) {
					stored++
				}
				one(now)
				next(now)
			})
		}
		for range sendsAtOnce {
			next(now)
		}
	})
}

// serveReleases hears an owner, or a keeper that passes its releases on.
func (s *Service) serveReleases(now peer.Time, from peer.Identity, m releases, respond rpc.Respond) {
	if slices.ContainsFunc(m, func(r member.Release) bool { return r.Author().ID != from.ID }) {
		respond = s.Calls.AsUpkeep(from, respond)
	}
	s.take(now, from, m)
	has := keyset.BitsOf(m, s.has)
	s.Log.Durably(now, func(now peer.Time, synced bool) {
		if !synced {
			has = nil
		}
		respond(now, has)
	})
}

// take charges the sender for each signature that is checked, and the owner for each release that is new.
func (s *Service) take(now peer.Time, from peer.Identity, m releases) {
	for _, r := range m {
		author := r.Author()
		switch {
		case s.has(r), !s.Authority.Honours(author), !from.MayStore && author.ID != from.ID:
		case !s.Budget.Grant(now, from.ID, budget.Signatures, 1):
		case !s.Authority.Released(r):
			s.Budget.Complain(now, from.ID, "it forges releases")
			return
		case s.Budget.Grant(now, author.ID, budget.Releases, 1):
			s.add(r)
		}
	}
}

// A comparison pulls the releases that this keeper lacks from one other.
type comparison struct {
	with    peer.Contact
	arcs    []ring.Arc // still to compare, the next one last
	calling bool
	nextAt  peer.Time // when another may begin
	first   []ring.ID // those with which the first few of this run were

}

// hasCaughtUp takes three keepers' word, since those that were off together may have missed the same.
func (s *Service) hasCaughtUp() bool {
	return len(s.comparison.first) >= min(placement.SafeCopies, max(len(s.Overlay.Keepers().List)-1, 1))
}

// A probe is what the caller has on an arc. If that is little, it lists it.
type probe struct {
	arc    keyset.Arc
	digest keyset.Digest
	has    []uint64 // a mark of each release
}

func (m probe) isListed() bool { return m.digest.Count <= 2*perPage }

func (m probe) Write(w *wire.Writer) {
	m.arc.Write(w)
	m.digest.Write(w)
	for _, mark := range m.has {
		w.U64(mark)
	}
}

func (m *probe) Read(r *wire.Reader) {
	m.arc.Read(r)
	if m.digest.Read(r); m.isListed() {
		for range m.digest.Count {
			m.has = append(m.has, r.U64())
		}
	}
}

// A difference answers a probe. It is empty if the two agree, and has the digests of the arc's parts if the releases would not fit.
type difference struct {
	lacking releases
	parts   keyset.Digests
}

func (m difference) Write(w *wire.Writer) { m.lacking.Write(w); m.parts.Write(w) }
func (m *difference) Read(r *wire.Reader) { m.lacking.Read(r); m.parts.Read(r) }

func (s *Service) digest(arc ring.Arc) keyset.Digest {
	return s.releases.Digest(arc, keyset.WithValues)
}

func (s *Service) probeOf(arc ring.Arc) probe {
	m := probe{arc: keyset.Arc(arc), digest: s.digest(arc)}
	if m.isListed() {
		for key, r := range s.releases.On(arc) {
			m.has = append(m.has, uint64(key.Position())+r.Hash())
		}
	}
	return m
}

func (s *Service) serveComparison(now peer.Time, _ peer.Identity, theirs probe, respond rpc.Respond) {
	var m difference
	arc := ring.Arc(theirs.arc)
	if s.digest(arc) == theirs.digest {
		respond(now, m)
		return
	}
	if theirs.isListed() && s.releases.Count(arc) <= theirs.digest.Count+perPage {
		for key, r := range s.releases.On(arc) {
			if !slices.Contains(theirs.has, uint64(key.Position())+r.Hash()) && len(m.lacking) < perPage {
				m.lacking = append(m.lacking, r.Release)
			}
		}
	} else {
		for _, part := range theirs.arc.Split() {
			m.parts = append(m.parts, s.digest(part))
		}
	}
	respond(now, m)
}

// compare makes the next call, if one is due.
func (s *Service) compare(now peer.Time) {
	const replyBytes = 400
	c := &s.comparison
	if c.calling || len(c.arcs) == 0 && !s.beginComparison(now) || !s.Budget.Grant(now, s.Self.ID, budget.Comparisons, 0) {
		return
	}
	last := len(c.arcs) - 1
	arc := c.arcs[last]
	c.calling = rpc.Maintain(s.Calls, now, c.with, rpc.Releases, upkeep.Routine, s.probeOf(arc), replyBytes, func(now peer.Time, m difference, reply rpc.Reply) {
		s.Budget.Charge(now, s.Self.ID, budget.Comparisons, reply.Cost)
		if c.calling, c.arcs = false, c.arcs[:last]; !reply.OK {
			c.arcs, c.nextAt = nil, min(c.nextAt, now+budget.Call)
			return
		}
		s.takeDifference(now, reply.From, arc, m)
	})
	if !c.calling && now >= c.nextAt+budget.Refresh { // that keeper never has room
		c.arcs = nil
	}
}

func (s *Service) takeDifference(now peer.Time, from peer.Identity, arc ring.Arc, m difference) {
	c := &s.comparison
	s.take(now, from, m.lacking)
	parts := keyset.Arc(arc).Split()
	for _, i := range s.Rand.Perm(min(len(parts), len(m.parts))) { // or what can never agree would hide the rest
		if theirs := m.parts[i]; theirs.Count > 0 && theirs != s.digest(parts[i]) && parts[i] != arc {
			c.arcs = append(c.arcs, parts[i])
		}
	}
	if len(c.arcs) == 0 && !s.hasCaughtUp() && !slices.Contains(c.first, c.with.ID) {
		c.first, c.nextAt = append(c.first, c.with.ID), now
	}
}

func (s *Service) beginComparison(now peer.Time) bool {
	c := &s.comparison
	if now < c.nextAt || !s.Role.Current().Keeper && s.Inventory.Len() == 0 {
		return false
	}
	others := s.fellows(now, 1, c.first)
	if len(others) == 0 || s.hasCaughtUp() {
		others = s.fellows(now, 1, nil)
	}
	if len(others) == 0 {
		return false
	}
	c.with, c.arcs = others[0], []ring.Arc{ring.Whole}
	c.nextAt = now + min(max(s.longestWait/4, budget.Settle), 5*budget.Refresh)
	return true
}

// fellows draws up to so many other keepers from the view, and lab machines first, which have run for longest.
func (s *Service) fellows(now peer.Time, count int, but []ring.ID) (drawn []peer.Contact) {
	view := s.Overlay.Keepers().List
	order := s.Rand.Perm(len(view))
	for _, stable := range []bool{true, false} {
		for _, i := range order {
			if k := view[i]; len(drawn) < count && k.Stable == stable && k.ID != s.Self.ID && !slices.Contains(but, k.ID) && !s.Peers.Silent(now, k.ID) {
				drawn = append(drawn, k.Contact)
			}
		}
	}
	return drawn
}

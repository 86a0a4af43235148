package pull

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/uplink"
)

// This file is a lab's part in sharing its campus's uplink: see package uplink.

// longestFirst is for how long an upload goes before younger ones. A reader could else keep the first place by asking for ever.
const longestFirst = 4 * time.Second

// Use tells what has come in from other campuses since the last time.
func (r *Reader) Use(now peer.Time) uplink.Use {
	var age time.Duration
	for _, f := range r.fetches {
		if f.class == traffic.Client && f.size <= largestGet && f.asksAfar() {
			age = max(age, now-f.began, time.Millisecond)
		}
	}
	return r.far.Share.Report(now, age)
}

// asksAfar reports whether the fetch has more to ask of another campus.
func (f *Fetch) asksAfar() bool {
	return f.active() && slices.ContainsFunc(f.streams, func(s *stream) bool {
		return !s.Near && s.fault == NoFault && (f.fresh < f.pieces || s.hasPending())
	})
}

// Allow sets the rate at which it may ask for more of that.
func (r *Reader) Allow(now peer.Time, rate float64) { r.far.Share.Set(now, rate) }

// Among says how many labs the campus has.
func (r *Reader) Among(labs int) { r.spare.labs = labs }

// Use tells what has gone out to other campuses since the last time.
func (s *Server) Use(now peer.Time) uplink.Use {
	if s.beyond == nil {
		return uplink.Use{}
	}
	var age time.Duration
	for _, u := range s.uploads {
		waits := len(u.waiting) > 0 || now-u.askedAt < uplink.ClaimEvery
		if waits && !u.grant.near && u.class == traffic.Client && u.Size <= largestGet && now-u.began < longestFirst {
			age = max(age, now-u.began, time.Millisecond)
		}
	}
	return s.beyond.share.Report(now, age)
}

// Allow sets the rate at which it may send more of that.
func (s *Server) Allow(now peer.Time, rate float64) {
	if s.beyond != nil {
		s.beyond.share.Set(now, rate)
		s.Tick(now)
	}
}

// noteShare takes a pull's report.
func (o *outlet) noteShare(g *grant, p pull) {
	if o.share.Arrived += int(p.arrived - g.arrived); p.wired && p.class == traffic.Client {
		o.share.Meet(p.wholeQueue, g.campus)
	}
}

package campus

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
)

// This file finds a lab machine whose own link is slow. A get is as slow behind a full uplink, in a crowd, or on crowded
// Wi-Fi, where another source would do harm. So each of those is ruled out by the one that can see it:
//
//   - The reader's transport knows that the lab has the bytes. So they do not wait for the uplink.
//   - The lab knows that all its readers together get as little. So it is not shared by a crowd.
//   - A third machine of the campus answers at once. So there is no queue before the reader.
//
// The reader then turns to the key's next home, as do all others who find the same, and so they still share one fetch.

const (
	// gaugeTime is how long a lab measures what it delivers: some twenty datagrams at 10 Mbit/s.
	gaugeTime = 20 * time.Millisecond
	// quietTrip is the longest round trip on a campus that has met no queue. The transport lets one grow to 8 ms before it yields.
	quietTrip = 8 * time.Millisecond
	// A slow lab is passed over for trialTime, and for fetch.SlowFor once gets have proved faster without it.
	// If they have proved no faster, the reader suspects none for as long.
	trialTime = 5 * time.Second
	// maxSlowLabs leaves most of a want's list to other blame.
	maxSlowLabs = 4
)

// slowLabs is what a reader has learnt of its campus's links.
type slowLabs struct {
	list      []slowLab
	usual     fetch.Usual
	calmUntil peer.Time
}

type slowLab struct {
	peer.Contact
	rate    int64 // that it brought
	until   peer.Time
	onTrial bool
}

func (s *slowLabs) current(now peer.Time) []slowLab {
	s.list = slices.DeleteFunc(s.list, func(lab slowLab) bool { return now >= lab.until })
	return s.list
}

func (s *slowLabs) has(now peer.Time, id ring.ID) bool {
	return slices.ContainsFunc(s.current(now), func(lab slowLab) bool { return lab.ID == id })
}

// A suspicion is a visit's watch on the lab machine that is its source.
type suspicion struct {
	lab   peer.Contact
	began peer.Time
	spell fetch.Reading // since when the lab has had bytes to spare and has been slow, or zero
	tries int
}

// watchLab begins that watch. It looks more seldom as the transfer ages.
func (v *Visit) watchLab(now peer.Time, lab peer.Contact) {
	v.suspicion = &suspicion{lab: lab, began: now}
	v.glanceLater(now, v.suspicion)
}

func (v *Visit) glanceLater(now peer.Time, s *suspicion) {
	v.Alarms.SetUnless(now+max(fetch.GlanceTime, (now-s.began)/4), func() bool { return !v.suspects(s) }, func(now peer.Time) {
		switch {
		case v.slow.has(now, s.lab.ID): // another get has found it so
			v.leaveLab(now, s.lab)
		case v.isHeldUp(now, s):
			v.examine(now, s)
		default:
			v.glanceLater(now, s)
		}
	})
}

// suspects is false once the get has left a lab, so that a reader which is itself at fault troubles only one more.
func (v *Visit) suspects(s *suspicion) bool {
	return v.stage == onCampus && v.suspicion == s && !v.leftLab
}

func (v *Visit) isHeldUp(now peer.Time, s *suspicion) bool {
	if now < v.slow.calmUntil || v.Limit > 0 || len(v.slow.current(now)) >= maxSlowLabs {
		s.spell = fetch.Reading{}
		return false
	}
	return v.Fetcher.IsHeldUp(now, s.lab.ID, v.slow.usual, &s.spell)
}

// examine asks the lab and a third machine at once.
func (v *Visit) examine(now peer.Time, s *suspicion) {
	waiting, cleared, spell := 1, false, s.spell
	heard := func(now peer.Time, blames bool) {
		waiting, cleared = waiting-1, cleared || !blames
		switch {
		case waiting > 0 || !v.suspects(s):
		case !cleared && v.isHeldUp(now, s) && s.spell == spell:
			if !v.slow.has(now, s.lab.ID) {
				v.slow.list = append(v.slow.list, slowLab{s.lab, v.Fetcher.Intake(now).RateSince(spell), now + trialTime, true})
			}
			v.leaveLab(now, s.lab)
		default:
			v.glanceLater(now, s)
		}
	}
	s.tries++
	if witness, ok := v.witness(now, s); ok {
		waiting++
		rpc.CallNear(v.Calls, now, witness, rpc.Hail, usualPatience/2, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
			heard(now, reply.OK && reply.RTT > 0 && reply.RTT <= quietTrip)
		})
	}
	rpc.CallNear(v.Calls, now, s.lab, rpc.Gauge, fullPatience, rpc.Raw{}, func(now peer.Time, g gauged, reply rpc.Reply) {
		heard(now, reply.OK && g.rate > 0 && g.rate < v.slow.usual.Limit())
	})
}

// witness picks another of the key's homes at each try, since any may itself be on crowded Wi-Fi. Labs come first.
func (v *Visit) witness(now peer.Time, s *suspicion) (peer.Contact, bool) {
	others := slices.DeleteFunc(slices.Clone(v.Overlay.Homes(v.key.Position())), func(home peer.Info) bool {
		return home.ID == v.Self.ID || home.ID == s.lab.ID || v.shuns(now, home.ID)
	})
	if len(others) == 0 {
		return peer.Contact{}, false
	}
	return others[(s.tries-1)%len(others)].Contact, true
}

// serveGauge measures what this lab machine delivers. One that is short of processors can tell nothing of its link.
func (c *Campus) serveGauge(now peer.Time, from peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	if from.Campus != c.Self.Campus || !c.wired() || c.Peers.Lagging(now) {
		respond(now, gauged{})
		return
	}
	before := fetch.Reading{At: now, Bytes: c.Bodies.BytesDelivered()}
	c.Alarms.Set(now+gaugeTime, func(now peer.Time) {
		respond(now, gauged{fetch.Reading{At: now, Bytes: c.Bodies.BytesDelivered()}.RateSince(before)})
	})
}

// leaveLab asks for another source. The lab goes on sending until there is one.
func (v *Visit) leaveLab(now peer.Time, lab peer.Contact) {
	v.leftLab, v.triedHolder = true, false // the campus may have another holder
	v.passOver(now, lab)
	v.setbacks++
	v.askHome(now, false)
}

func (v *Visit) passOver(now peer.Time, lab peer.Contact) {
	v.bad, v.passedOver, v.without = append(v.bad, lab.ID), append(v.passedOver, lab), v.Fetcher.Intake(now)
}

// learnRates is for the end of a get. It settles the trials of the labs that the get has done without.
func (v *Visit) learnRates(now peer.Time) {
	s := &v.slow
	s.usual.Note(v.firstBegan, now, v.received())
	for i := range s.current(now) {
		lab := &s.list[i]
		if !lab.onTrial || !slices.Contains(v.passedOver, lab.Contact) {
			continue
		}
		intake := v.Fetcher.Intake(now)
		switch rate, bytes := intake.RateSince(v.without), intake.Bytes-v.without.Bytes; {
		case bytes >= fetch.TellingBytes && rate >= lab.rate*fetch.SlowShare*2/3:
			lab.onTrial, lab.until = false, now+fetch.SlowFor
		case v.received() >= 4*fetch.TellingBytes && rate < lab.rate*5/4: // a smaller body's time is mostly round trips
			lab.until, s.usual, s.calmUntil = now, fetch.Usual{}, now+fetch.SlowFor
		}
	}
}

// trySlowLab asks a lab that was passed over for a copy that it has already, which may be the only one in reach.
// It reports whether it has taken the get's turn.
func (v *Visit) trySlowLab(now peer.Time) bool {
	if v.askingSlow || v.askedSlow == len(v.passedOver) || v.fetch.Transferring() {
		return v.askingSlow
	}
	lab := v.passedOver[v.askedSlow]
	v.askingSlow = true
	rpc.CallNear(v.Calls, now, lab, rpc.Want, v.patience(now), v.want(asLastResort, 0), func(now peer.Time, a answer, reply rpc.Reply) {
		v.askingSlow = false
		v.askedSlow++
		switch {
		case v.stage == ended:
		case reply.OK && a.verdict == offered && !v.fetch.Transferring():
			v.fetch.Borrow(now, env.Source{Contact: lab, Offer: a.offer, RTT: reply.RTT, Campus: v.Self.Campus, Near: true}, false)
		default:
			v.fetch.Advance(now)
		}
	})
	return true
}

package overlay

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/sampling"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A join address may have been given to thousands, so it shakes hands with only a few. The rest it answers within the tap:
// with other members to ask, or with when to come back (journal/decisions/a-hard-account.md).
//
//	enquiry   how many members to name | the prints of the asker's join addresses | padding to the answer's size
//	referral  wait | which of those addresses the asker should try | members | the door's id

const (
	// A newcomer needs a member to test it, one to walk from, and one in case those fail. A knock needs one.
	namesToJoin, namesToKnock = 3, 1
	// Every so many enquiries a newcomer calls unasked. The others may be out of its reach, and only a hello draws a refusal's reason.
	tapsPerCall = 8
	// namingGap is how often each of the members that a door knows may be the first of a referral.
	namingGap = 300 * time.Millisecond
	// Those who must wait come back turnGap apart, and not before leastWait, in which the first newcomers become members.
	turnGap, leastWait, waitUnit = 25 * time.Millisecond, 200 * time.Millisecond, 100 * time.Millisecond
	// enoughLaptops to name spare the keepers, which have less room.
	enoughLaptops = 8
)

// door is the node as somebody's join address.
type door struct {
	visitors    peer.Allowance // that are let in
	namedUntil  peer.Time
	queuedUntil peer.Time
}

func newDoor() door {
	return door{visitors: peer.Allowance{Burst: 12, Rate: 0.1}}
}

type referral struct {
	wait    time.Duration
	toTry   sampling.Doors
	members []peer.Contact
	door    ring.ID // a call by name draws no challenge
}

func (f referral) encode() (w wire.Writer) {
	w.U8(uint8(min(f.wait/waitUnit, math.MaxUint8)))
	w.U16(uint16(f.toTry))
	w.Uvarint(uint64(len(f.members)))
	for _, m := range f.members {
		w.U64(uint64(m.ID))
		w.Addr(m.Addr)
	}
	w.U64(uint64(f.door))
	return w
}

func readReferral(body []byte) (f referral, ok bool) {
	r := wire.NewReader(body)
	f.wait, f.toTry = time.Duration(r.U8())*waitUnit, sampling.Doors(r.U16())
	for range r.Count(namesToJoin) {
		if m := (peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}); m.ID != 0 && gossip.Dialable(m.Addr) {
			f.members = append(f.members, m)
		}
	}
	f.door = ring.ID(r.U64())
	return f, r.OK()
}

// enquire asks a join address for the way into its ring.
func (o *Overlay) enquire(now peer.Time, at netip.AddrPort) {
	names := namesToKnock
	if !o.routable {
		if at == o.seeds.crowded && now < o.seeds.turnAt {
			return
		}
		names = namesToJoin
		o.seeds.enquiries++
		if o.seeds.enquiries%tapsPerCall == 0 {
			o.call(now, peer.Contact{Addr: at})
			return
		}
	}
	w := wire.Writer{uint8(names)}
	w.Bytes(sampling.DoorPrints(o.seeds.doors()))
	longest := referral{members: slices.Repeat([]peer.Contact{{Addr: at}}, names)}.encode()
	w.Raw(make([]byte, max(0, len(longest)-len(w))))
	o.port.Tap(now, at, gossip.Shuffle, upkeep.Routine, w, func(now peer.Time, answer gossip.TapAnswer) {
		f, ok := readReferral(answer.Body)
		f.members = slices.DeleteFunc(f.members, func(m peer.Contact) bool { return m.ID == o.port.Self.ID })
		door := peer.Contact{ID: f.door, Addr: at}
		switch {
		case answer.LetIn && !o.routable:
			o.seeds.tried = f.members
			o.call(now, door)
		case answer.LetIn:
			o.call(now, door)
		case ok:
			o.takeReferral(now, door, f)
		}
	})
}

// call asks a join address for some of its samples.
func (o *Overlay) call(now peer.Time, door peer.Contact) {
	if o.routable {
		o.samples.Knock(now, door, o.seeds.doors()...)
		return
	}
	o.seeds.enquiring = true
	o.samples.Enquire(now, door, o.seeds.doors()...)
}

func (o *Overlay) takeReferral(now peer.Time, door peer.Contact, f referral) {
	if len(f.members) == 0 {
		o.seeds.crowded, o.seeds.turnAt = door.Addr, now+f.wait
		return
	}
	if len(o.seeds.doors()) > 0 {
		o.seeds.assign(f.toTry)
	}
	o.seeds.named, o.seeds.namer = f.members, door.Addr
	if o.routable {
		o.samples.KnockByName(now, f.members[0])
	} else {
		o.tryReferrals(now, append(f.members, door))
	}
}

func (o *Overlay) answerEnquiry(now peer.Time, t gossip.Tap) (letIn bool, body []byte) {
	letIn = !o.isThronged(now) && o.door.visitors.Allows(now) && o.port.Ceiling.LetIn(now, t.Priority)
	if letIn {
		o.door.visitors.Spend(now, 1)
	}
	r := wire.NewReader(t.Body)
	return letIn, o.refer(now, t, min(int(r.U8()), namesToJoin), r.Bytes())
}

// isThronged reports whether a large boom goes on. Samples then name mostly the first nodes, which are also the keepers.
func (o *Overlay) isThronged(now peer.Time) bool { return o.port.Boom.Lasts(now) && o.Boom(now).Large }

// refer returns a referral that is no longer than the enquiry.
func (o *Overlay) refer(now peer.Time, t gossip.Tap, names int, doorPrints []byte) []byte {
	d, known := &o.door, o.referees(now, t.From)
	f := referral{door: o.port.Self.ID}
	if len(known) == 0 || d.namedUntil > now+namingGap {
		d.queuedUntil = min(max(d.queuedUntil, now+leastWait)+turnGap, now+math.MaxUint8*waitUnit)
		f.wait = d.queuedUntil - now
	} else {
		d.namedUntil = max(d.namedUntil, now) + namingGap/time.Duration(len(known))
		o.port.Rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
		for _, m := range known[:min(len(known), names)] {
			f.members = append(f.members, m.Contact)
		}
		f.toTry = o.samples.Assign(t.From, doorPrints)
		o.samples.NoteNamed(now, len(f.members))
	}
	for len(f.encode()) > len(t.Body) && len(f.members) > 0 {
		f.members = f.members[1:]
	}
	body := f.encode()
	return body[:min(len(body), len(t.Body))]
}

// referees lists the members that a newcomer may be sent to. Samples are best, since they are ever new.
func (o *Overlay) referees(now peer.Time, newcomer netip.AddrPort) []peer.Info {
	var known []peer.Info
	for i := range o.samples.Len() {
		known = append(known, o.samples.At(i).Info)
	}
	isNewcomer := func(m peer.Info) bool { return m.Addr == newcomer }
	isShort := func(m peer.Info) bool { return isNewcomer(m) || o.port.Ceiling.WasShort(now, m.ID) }
	laptops := slices.DeleteFunc(slices.Clone(known), func(m peer.Info) bool { return m.Keeper || m.Stable || isShort(m) })
	if len(laptops) >= enoughLaptops {
		return laptops
	}
	known = slices.Concat(known, o.table.Ring.Members().Infos())
	others := slices.DeleteFunc(slices.Clone(known), func(m peer.Info) bool { return m.Keeper || isShort(m) })
	if len(others) >= namesToJoin && o.isThronged(now) {
		return others
	}
	if roomy := slices.DeleteFunc(slices.Clone(known), isShort); len(roomy) >= namesToJoin {
		return roomy
	}
	return slices.DeleteFunc(known, isNewcomer)
}

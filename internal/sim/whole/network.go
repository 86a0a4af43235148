package whole

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
)

// Weather is what happens to any datagram or body on its way.
type Weather struct {
	Loss, Duplication float64
	Jitter            time.Duration // up to this much is added, which reorders
	Garbling          float64       // of each 256 KiB of a body
}

// foul weather makes calls between healthy machines fail.
func (w Weather) foul() bool { return w.Loss > 0.1 || w.Jitter > 100*time.Millisecond }

// A Cut reports whether it stops what one machine sends to another.
type Cut func(from, to *Machine) bool

const (
	port = 7400
	// Round trips are 10 to 60 ms between campuses, and 1 ms within one.
	nearDelay, leastDelay, delaySpreadMS = 500 * time.Microsecond, 5 * time.Millisecond, 25
	// pinhole is how long a guest's firewall lets replies in.
	pinhole = 30 * time.Second
)

// Sever applies a cut until heal is called.
func (w *World) Sever(stops Cut) (heal func()) { return w.Flap(stops, peer.Never) }

// Flap applies a cut in every other period, until heal is called.
func (w *World) Flap(stops Cut, period time.Duration) (heal func()) {
	c := &cut{stops, period, w.now, peer.Never}
	w.cuts = append(w.cuts, c)
	return func() {
		w.cuts, w.healed, c.healedAt = slices.DeleteFunc(w.cuts, func(other *cut) bool { return other == c }), append(w.healed, c), w.now
	}
}

type cut struct {
	stops           Cut
	period          time.Duration
	began, healedAt time.Duration
}

func (c *cut) parts(a, b *Machine) bool { return c.stops(a, b) || c.stops(b, a) }

// endsAt is when the cut will have been healed for 40 rounds.
func (c *cut) endsAt() time.Duration { return min(c.healedAt, peer.Never-RingTime) + RingTime }

func (c *cut) lasts(at time.Duration) bool { return c.began <= at && at < c.endsAt() }

// apartSince reports whether, since a moment, two machines have never been free of cuts between them for 40 rounds.
func (w *World) apartSince(at time.Duration, a, b *Machine) bool {
	cuts := slices.Concat(w.cuts, w.healed)
	for at <= w.now {
		i := slices.IndexFunc(cuts, func(c *cut) bool { return c.lasts(at) && c.parts(a, b) })
		if i < 0 {
			return false
		}
		at = cuts[i].endsAt()
	}
	return true
}

func (w *World) severedSince(since time.Duration, from, to *Machine) bool {
	return w.severed(from, to) || to.number < len(from.paths) && from.paths[to.number].closedAt > since ||
		slices.ContainsFunc(w.healed, func(c *cut) bool { return c.healedAt > since && c.stops(from, to) })
}

func (w *World) severed(from, to *Machine) bool {
	return slices.ContainsFunc(w.cuts, func(c *cut) bool { return w.now/c.period%2 == 0 && c.stops(from, to) })
}

func (w *World) newAddr() netip.AddrPort {
	w.addresses++
	n := w.addresses
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), port)
}

// A machine's second address is its first, after this.
var ipv6 = netip.MustParsePrefix("2001:db8::/96")

func asIPv6(addr netip.AddrPort) netip.AddrPort {
	ip := ipv6.Addr().As16()
	copy(ip[12:], addr.Addr().AsSlice())
	return netip.AddrPortFrom(netip.AddrFrom16(ip), addr.Port())
}

func asIPv4(addr netip.AddrPort) netip.AddrPort {
	if ip := addr.Addr().As16(); ipv6.Contains(addr.Addr()) {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[12:])), addr.Port())
	}
	return addr
}

// RoundTrip is the least between two campuses.
func RoundTrip(a, b int) time.Duration { return 2 * delayBetween(a, b) }

func delay(a, b *Machine) time.Duration { return delayBetween(a.Campus, b.Campus) + a.Lag + b.Lag }

// delayBetween is one way. It is scattered over the pairs of campuses with no draw, and so is the same in every seed.
func delayBetween(a, b int) time.Duration {
	if a == b {
		return nearDelay
	}
	return leastDelay + time.Duration((a+1)*(b+1)*7%(delaySpreadMS+1))*time.Millisecond
}

func (w *World) digest(from *Machine, to netip.AddrPort, datagram []byte) {
	header := binary.AppendVarint(binary.AppendVarint(w.digested[:0], int64(w.now)), int64(from.number))
	header, _ = to.AppendBinary(header)
	w.Digest, w.digested = crc32.Update(crc32.Update(w.Digest, crc32.IEEETable, header), crc32.IEEETable, datagram), header
}

func (w *World) transmit(from *Machine, addr netip.AddrPort, datagram []byte) {
	size, cause := int64(link.Cost(addr, datagram)), w.cause
	from.noteWire(datagram, size)
	w.digest(from, addr, datagram)
	from.charge(datagramCost)
	w.Profile[cause.Cause].Datagrams++
	w.Profile[cause.Cause].Bytes += size
	if from.Guest {
		from.pinholes[addr] = w.now
	}
	source := from.addr
	if ipv6.Contains(addr.Addr()) {
		source, addr = asIPv6(source), asIPv4(addr)
	}
	to := w.byAddr[addr]
	unreachable := to == nil || to.addr != addr || from.lacks(source) || to.lacks(source)
	severed := !unreachable && w.severed(from, to)
	if unreachable || severed || to.Process == nil {
		from.noteInVain(size)
	}
	if unreachable {
		return
	}
	wait, passes := time.Duration(0), !severed && !w.Chance(w.Loss) && fits(size, from, to)
	if passes {
		wait, passes = w.queue(from, to, size)
	}
	if !passes {
		from.lostAt[to] = w.now
		return
	}
	if w.keepsPast() {
		to.heardOf.Or(&to.heardOf, &from.heardOf)
	}
	datagram = bytes.Clone(datagram)
	arrive := func() {
		if to.addr == addr {
			w.cause = cause
			to.receive(source, datagram)
			w.cause = label{}
		}
	}
	w.After(wait+delay(from, to)+w.Between(0, w.Jitter), arrive)
	if w.Chance(w.Duplication) {
		w.After(delay(from, to)+w.Between(0, time.Second), arrive)
	}
}

func (m *Machine) lacks(family netip.AddrPort) bool {
	return m.LacksIPv4 && family.Addr().Is4() || m.LacksIPv6 && family.Addr().Is6()
}

func fits(size int64, a, b *Machine) bool {
	if a.Campus != b.Campus && size > min(cmp.Or(a.UplinkMTU, size), cmp.Or(b.UplinkMTU, size)) {
		return false
	}
	return size <= min(cmp.Or(a.MTU, size), cmp.Or(b.MTU, size))
}

func (m *Machine) sharesBorderWith(other *Machine) bool {
	return m.Border != nil && *m.Border == *cmp.Or(other.Border, &other.Campus)
}

func (m *Machine) receive(from netip.AddrPort, datagram []byte) {
	if m.Guest && !m.sharesBorderWith(m.w.byAddr[asIPv4(from)]) {
		if sentAt, open := m.pinholes[from]; !open || m.w.now-sentAt > pinhole || overlay.IsProbe(datagram) {
			return
		}
	}
	if m.Process != nil {
		m.noteWire(datagram, int64(link.Cost(from, datagram)))
		m.Process.deliver(from, datagram)
	}
}

package engine

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"driftwood/internal/peer"
	"driftwood/internal/sim/network"
)

const (
	// Port is where every host listens, and sparePort is that of its second socket.
	Port, sparePort = 7471, 50000
	// firstIP is 10.0.0.1, the address of host 0.
	firstIP = 10<<24 + 1
	// headerBytes is what IPv4 and UDP add to a datagram.
	headerBytes = 28
)

// A Program is what runs on a host. mux.Mux is one.
type Program interface {
	Receive(now peer.Time, from netip.AddrPort, datagram []byte)
	Tick(now peer.Time)
	Deadline() peer.Time
}

// Host is a machine with an address. It drops all datagrams while it has no program.
type Host struct {
	Campus   int
	Side     int               // for Engine.Blocked to use as it likes
	Firewall *network.Firewall // nil for none
	OnePort  bool              // its campus lets out nothing from the second socket
	Bytes    uint64            // IP bytes sent plus received

	engine  *Engine
	shard   *shard
	index   int32
	program Program
	tickAt  int32 // the step of the tick that counts, or zero

	stallFrom, stallUntil peer.Time
}

// AddHost adds an idle machine.
func (e *Engine) AddHost(campus int) *Host {
	h := &Host{Campus: campus, engine: e, index: int32(len(e.hosts)), shard: e.shards[len(e.hosts)%len(e.shards)]}
	h.stallFrom, h.stallUntil = e.Network.DrawStall(e.Now(), h.shard.random)
	e.hosts = append(e.hosts, h)
	return h
}

// Addr is where the host listens.
func (h *Host) Addr() netip.AddrPort { return addrOf(h.index, Port) }

func addrOf(index int32, port uint16) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], firstIP+uint32(index))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), port)
}

// HostAt finds the host that listens at addr, or returns nil.
func (e *Engine) HostAt(addr netip.AddrPort) *Host {
	if !addr.Addr().Is4() || addr.Port() != Port {
		return nil
	}
	ip := addr.Addr().As4()
	if index := binary.BigEndian.Uint32(ip[:]) - firstIP; index < uint32(len(e.hosts)) {
		return e.hosts[index]
	}
	return nil
}

// Start runs a program. Starting one that was stopped is waking it from sleep, here or on another host.
func (h *Host) Start(program Program) {
	h.program = program
	h.Poke()
}

// Stop silences the host, with no goodbye.
func (h *Host) Stop() { h.program = nil }

// Poke must follow any call into the program from outside the engine, since its deadline may have moved.
func (h *Host) Poke() {
	if h.program == nil {
		return
	}
	if step := h.engine.stepAt(h.program.Deadline()); h.tickAt == 0 || step < h.tickAt {
		h.tickAt = step
		h.shard.file(event{to: h.index, step: step})
	}
}

// Send sends from the port that the host listens on. It does not keep the datagram.
func (h *Host) Send(to netip.AddrPort, datagram []byte) {
	if h.Firewall != nil {
		h.Firewall.Leave(h.engine.Now(), to)
	}
	h.send(Port, to, datagram)
}

// SendFromSpare sends from a second socket, which receives nothing.
func (h *Host) SendFromSpare(to netip.AddrPort, datagram []byte) { h.send(sparePort, to, datagram) }

func (h *Host) send(port uint16, to netip.AddrPort, datagram []byte) {
	h.Bytes += uint64(headerBytes + len(datagram))
	e := h.engine
	receiver := e.HostAt(to)
	if receiver == nil || len(datagram) == 0 || e.Blocked != nil && e.Blocked(h, receiver) {
		return
	}
	if h.OnePort && port == sparePort && receiver.Campus != h.Campus {
		return
	}
	if delay, arrives := e.Network.Carry(h.Campus, receiver.Campus, h.shard.random); arrives {
		box := &h.shard.outboxes[e.step%2][int(receiver.index)%len(e.shards)]
		step := e.stepAt((e.Now() + delay).Round(Step))
		*box = append(*box, event{bytes.Clone(datagram), receiver.index, h.index, step, port})
	}
}

func (h *Host) handle(ev event) {
	now, isTick := h.engine.Now(), ev.datagram == nil
	if isTick && ev.step != h.tickAt {
		return // an earlier tick has replaced it
	}
	if isTick {
		h.tickAt = 0
	}
	if h.program == nil {
		return
	}
	if h.stalled(now) {
		if ev.step = h.engine.stepAt(h.stallUntil); isTick {
			h.tickAt = ev.step
		}
		h.shard.file(ev)
		return
	}
	if from := addrOf(ev.from, ev.fromPort); isTick {
		h.program.Tick(now)
	} else if h.Firewall == nil || h.Firewall.AtBorder && h.engine.hosts[ev.from].Campus == h.Campus || h.Firewall.Admits(now, from) {
		h.Bytes += uint64(headerBytes + len(ev.datagram))
		h.program.Receive(now, from, ev.datagram)
	}
	h.Poke()
}

func (h *Host) stalled(now peer.Time) bool {
	for now >= h.stallUntil {
		h.stallFrom, h.stallUntil = h.engine.Network.DrawStall(h.stallUntil, h.shard.random)
	}
	return now >= h.stallFrom
}

package peer

import (
	"math"
	"net/netip"
	"time"
)

// Time is a reading of the node's steady clock, which never goes back and runs on during sleep.
// Its zero is arbitrary.
type Time = time.Duration

// Never is the deadline of a layer that waits for nothing.
const Never Time = math.MaxInt64

const (
	// MaxDatagram keeps every UDP payload under 1,200 bytes, which any path carries whole.
	MaxDatagram = 1199
	// MaxMessage is what a layer may send to a stranger without waiting for a handshake. The rest is room for a certificate.
	MaxMessage = 900
	// MaxSealed is what it may send at once.
	MaxSealed = 1173
	// Amplification is the most bytes that a node sends to an address that has not answered it, for each
	// byte of whoever named that address. It is QUIC's limit (RFC 9000, section 8).
	Amplification = 3
)

// A Layer is a protocol without I/O: time and messages go in, and actions come out through the
// interfaces that it was made with. It starts no goroutine, reads no clock, and takes its randomness
// from a source that it was given, so a simulation can replay it. Calls are never concurrent.
type Layer interface {
	// Receive handles a member's message, which is only valid during the call.
	Receive(now Time, from Identity, message []byte)
	// Tick does what has fallen due. It may be called at any time.
	Tick(now Time)
	// Deadline is when Tick must next be called. Any call into the layer may move it.
	Deadline() Time
}

// A Sender carries a layer's messages to the same layer of other nodes, authenticated but unreliably.
type Sender interface {
	// Send does not keep message. It returns the IP bytes that it cost, for layers on a budget.
	Send(now Time, to Contact, message []byte) int
}

// StandIns has the addresses by which the layers know those who call by TCP. A caller's own might be another's by UDP, behind the same NAT.
// The prefix is one that no network routes (RFC 6666).
var StandIns = netip.MustParsePrefix("100::/64")

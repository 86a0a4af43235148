package admission

import (
	"time"

	"driftwood/internal/link"
)

// InboxSize rides out a few thousand handshakes' worth of delay. Beyond it datagrams are dropped,
// as the network might have.
const InboxSize = 2048

// OverdueAfter is how long most messages may wait in this machine and still be read. It is long, since a late reply still
// finishes work that has been paid for. Package rpc gives up a new request much sooner.
const OverdueAfter = 2 * time.Second

// StaleAfter is how long the rest may, which are those of repair and of heartbeats. Their callers wait for as long in an overload.
const StaleAfter = 10 * time.Second

// helloStaleAfter is as short as a request's, since a hello is new work too, and the dearest. Its sender has sent another by then.
const helloStaleAfter = 500 * time.Millisecond

// IsStale reports whether a datagram has waited too long to be read.
func IsStale(datagram []byte, waited time.Duration) bool {
	return waited > StaleAfter || waited > helloStaleAfter && link.IsHello(datagram)
}

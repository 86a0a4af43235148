package admission

import (
	"os"
	"time"
)

// InboxSize rides out a few thousand handshakes' worth of delay. Beyond it datagrams are dropped,
// as the network might have.
const InboxSize = 2048

// StaleAfter is how long a message may wait in this machine. A caller gives up after about a second, for both
// ways, so a node that works through an older backlog is busy and of use to nobody (journal/overload.md).
var StaleAfter = 500 * time.Millisecond

func init() {
	if os.Getenv("STALE") != "" {
		StaleAfter = 2 * time.Second
	}
}

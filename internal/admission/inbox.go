package admission

import "time"

// InboxSize rides out a few thousand handshakes' worth of delay. Beyond it datagrams are dropped,
// as the network might have.
const InboxSize = 2048

// StaleAfter is how long a message may wait in this machine and still be read. It is long, since a late reply still
// finishes work that has been paid for. Package rpc gives up a new request much sooner.
const StaleAfter = 2 * time.Second

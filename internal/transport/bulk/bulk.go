// Package bulk moves blobs' bodies between members, always by pull. A source grants a ticket, which
// reaches the reader over the authenticated link; the ticket then authenticates both ends of the
// transfer. Bodies are not checked here: whoever calls Fetch hashes what it delivers.
package bulk

import (
	"errors"
	"io"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/transport/datagram"
)

// Body is an open blob.
type Body interface {
	io.ReaderAt
	io.Closer
}

// Config is what a Transport needs.
type Config struct {
	// Socket is the node's. Its owner passes Transport.Receive to Socket.Serve.
	Socket *datagram.Socket
	// Open finds the body that a ticket was granted for, and its size. It may block, and may be
	// called from several goroutines.
	Open func(blob.Key) (Body, int64, error)
}

// Source is a member that has granted a ticket for a body.
type Source struct {
	peer.Contact
	Ticket     []byte
	RTT        time.Duration // zero if not known
	SameCampus bool
}

// Request says what to fetch.
type Request struct {
	Key  blob.Key
	Size int64
	// Sources may go on arriving while the fetch runs. Closing the channel says that no more will,
	// which lets a hopeless fetch fail sooner. It is not read after Fetch returns, so buffer it.
	Sources <-chan Source
	// Background marks a fetch that no client waits for.
	Background bool
}

// Report says how a fetch went, whether or not it succeeded.
type Report struct {
	FirstByte time.Duration // from the call; zero if none came
	Shares    []Share       // one for each source that was tried
}

// Share is one source's part in a fetch.
type Share struct {
	peer.Contact
	Bytes  int64 // how much of the body came from it
	Failed bool  // it refused, or fell silent
}

// Stats counts the bytes of bodies since the start.
type Stats struct{ Sent, Received int64 }

// ErrStalled ends a fetch that no source moves forward.
var ErrStalled = errors.New("no source is sending the body")

// Package bulk moves blobs' bodies between members, always by pull. A source grants a ticket, which
// reaches the reader over the authenticated link; the ticket then authenticates both ends of the
// transfer. A body moves as a chain (see blob.Prover), and all sizes here are of chains. Whoever calls Fetch proves each piece.
//
// The protocol is package pull's. This package gives it a socket, a clock and files.
package bulk

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/datagram"
	"driftwood/internal/transport/pull"
	"driftwood/internal/uplink"
)

// Body is an open blob's chain, followed by its links.
type Body interface {
	io.ReaderAt
	io.Closer
}

// Config is what a Transport needs.
type Config struct {
	// Socket is the node's. Its owner passes Transport.Receive to Socket.Serve.
	Socket *datagram.Socket
	// Open finds the body that a ticket was granted for, and its size. It may block, and may be
	// called from several goroutines. The context ends with the upload, and the class is its reader's.
	Open func(context.Context, blob.Key, traffic.Class) (Body, int64, error)
	// Short and RunningOut may be nil. They are pull.Server's.
	Short, RunningOut func() bool
	// UploadLimit and DownloadLimit cap all bodies together, in bytes a second. Zero is no cap.
	UploadLimit, DownloadLimit int64
	// Campus is this node's.
	Campus peer.Campus
	// Wired has its link to that taken for 1 Gbit/s, and not 100 Mbit/s, until it has been measured.
	Wired bool
}

// Source is a member that has granted a ticket for a body.
type Source struct {
	peer.Contact
	Ticket   []byte
	RTT      time.Duration // zero if not known
	UsualRTT time.Duration // of messages to its campus; zero if unknown
	Campus   peer.Campus
	Near     bool          // on this node's campus
	Patience time.Duration // how long it may give no sign of life; zero is the usual
	Wait     time.Duration // for its disk, as it has said
	Dropped  bool          // it was given before, and is to begin no more pieces
}

// ServesLinks reports whether it can send a body's links.
func (s Source) ServesLinks() bool { return pull.ServesLinks(s.Ticket) }

// Request says what to fetch.
type Request struct {
	Key  blob.Key
	Size int64
	// Had is how many pieces the caller has already.
	Had int
	// Order, if set, lists the only cuts of the chain that are wanted. They go to Put, and not to the writer.
	Order []blob.Cut
	Put   func(cut blob.Cut, bytes []byte) error
	// Sources may go on arriving while the fetch runs. The channel is not read after that, so buffer it.
	Sources <-chan Source
	// Class decides the fetch's share of the links, here and at its sources.
	Class traffic.Class
	// ForOthers and Away are pull.Fetch's.
	ForOthers, Away bool
	// Prompt says that the writer never waits for a disk, so that the goroutine which receives a piece may write it.
	Prompt bool
	// Trails, if not nil, is told with each piece whether a source has more to send.
	Trails *atomic.Bool
}

// Report says how a fetch went, whether or not it succeeded.
type Report struct {
	FirstByte time.Duration // from the call; zero if none came
	Shares    []Share       // one for each source that was tried
}

// Share is one source's part in a fetch.
type Share struct {
	peer.Contact
	pull.Share
}

// Stats describes the node's traffic in bodies.
type Stats struct {
	Sent, Received   int64 // bytes since the start
	Crossed          int64 // IP bytes from other campuses, repeats included
	Uplink, Downlink int64 // the pace that each direction has been found to bear, in bytes a second
}

// ErrStalled ends a fetch that no source moves forward.
var ErrStalled = errors.New("no source is sending the body")

// Transport serves and fetches bodies. Its methods may be called from several goroutines.
type Transport struct {
	*uploads
	*downloads
}

// New returns a transport that is idle until datagrams or calls reach it.
func New(config Config) *Transport { return &Transport{newUploads(config), newDownloads(config)} }

// Receive takes the socket's bulk datagrams. Its key says whose one is, and not where it came from.
func (t *Transport) Receive(from netip.AddrPort, waited time.Duration, datagram []byte) {
	if pull.IsPull(datagram) {
		t.uploads.receive(from, waited, datagram, len(datagram))
	} else {
		t.downloads.receive(waited, datagram, len(datagram))
	}
}

// ReceiveBatch is Receive for datagrams that lie end to end, all but the last of one size.
func (t *Transport) ReceiveBatch(waited time.Duration, datagrams []byte, size int) {
	for len(datagrams) > 0 {
		isPull, end := pull.IsPull(datagrams), size
		for end < len(datagrams) && pull.IsPull(datagrams[end:]) == isPull {
			end += size
		}
		end = min(end, len(datagrams))
		if isPull {
			t.uploads.receive(netip.AddrPort{}, waited, datagrams[:end], size)
		} else {
			t.downloads.receive(waited, datagrams[:end], size)
		}
		datagrams = datagrams[end:]
	}
}

// Rest is for Socket.Rest. A node that is sending bodies must not keep their pulls waiting.
func (t *Transport) Rest() time.Duration {
	const shortRest = 2 * time.Millisecond
	rest := t.downloads.rest()
	t.uploads.do(func(peer.Time) {
		if len(t.batches) > 0 {
			rest = min(rest, shortRest)
		}
	})
	return rest
}

// Use tells what has crossed the campus's uplink since the last time.
func (t *Transport) Use() (in, out uplink.Use) {
	t.downloads.do(func(now peer.Time) { in = t.reader.Use(now) })
	t.uploads.do(func(now peer.Time) { out = t.server.Use(now) })
	return in, out
}

// Allow holds that to a share.
func (t *Transport) Allow(share uplink.Share) {
	t.downloads.do(func(now peer.Time) { t.reader.Allow(now, share[uplink.In]) })
	t.uploads.do(func(now peer.Time) { t.server.Allow(now, share[uplink.Out]) })
}

// Among says how many labs share the uplink.
func (t *Transport) Among(labs int) {
	t.downloads.do(func(peer.Time) { t.reader.Among(labs) })
}

// Stats returns the present figures.
func (t *Transport) Stats() (s Stats) {
	t.uploads.do(func(now peer.Time) { s.Sent, s.Uplink = t.server.BytesSent(), t.server.Rate(now) })
	t.downloads.do(func(now peer.Time) {
		s.Received, s.Crossed, s.Downlink = t.reader.BytesReceived(), t.reader.BytesCrossed(), t.reader.Rate(now)
	})
	return s
}

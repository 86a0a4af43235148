package bulk

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/pool"
	"driftwood/internal/ring"
	"driftwood/internal/transport/pull"
)

// uploads runs a pull.Server, with a goroutine for each upload: a slow file holds up nobody else, and
// reading and sealing use all cores.
type uploads struct {
	driver
	config  Config
	server  *pull.Server
	batches map[*pull.Upload]feed
	closed  bool
	workers sync.WaitGroup
}

// A feed leads to an upload's goroutine.
type feed struct {
	batches chan pull.Batch
	cancel  context.CancelFunc
}

// batchBuffers are held only while a batch is sent, so that a waiting upload costs no memory.
type batchBuffers struct {
	plain  [pull.MaxBatch * pull.ChunkSize]byte
	sealed [pull.MaxBatch * peer.MaxDatagram]byte
}

var bufferPool pool.Of[batchBuffers]

func newUploads(config Config) *uploads {
	u := &uploads{config: config, batches: map[*pull.Upload]feed{}}
	u.server = pull.NewServer(serverHost{u}, rand.Reader, config.UploadLimit)
	u.server.Short, u.server.RunningOut = config.Short, config.RunningOut
	u.server.Locate(config.Campus, config.Wired)
	u.start(u.server, config.Socket)
	return u
}

// Grant makes a ticket for reader to fetch key with, as often as it likes for two minutes. It does no I/O.
func (u *uploads) Grant(key blob.Key, size int64, reader peer.Identity) (ticket []byte) {
	u.do(func(now peer.Time) { ticket = u.server.Grant(now, key, size, reader) })
	return ticket
}

// Relay serves a chain while it arrives. Config.Open is asked for it only once it has grown.
type Relay interface {
	Grant(reader peer.Identity) (ticket []byte)
	// Grow says how many of its pieces can be read.
	Grow(pieces int)
	// Abandon refuses its readers.
	Abandon()
}

// Relay returns one that has no piece yet. It takes no lock.
func (u *uploads) Relay(key blob.Key, size int64) Relay {
	return &relay{u, pull.Relay{Key: key, Size: size}}
}

type relay struct {
	uploads *uploads
	state   pull.Relay
}

func (r *relay) Grant(reader peer.Identity) (ticket []byte) {
	r.uploads.do(func(now peer.Time) { ticket = r.uploads.server.GrantRelay(now, &r.state, reader) })
	return ticket
}

func (r *relay) Grow(pieces int) {
	r.uploads.do(func(peer.Time) { r.uploads.server.Grow(&r.state, pieces) })
}

func (r *relay) Abandon() { r.uploads.do(func(peer.Time) { r.uploads.server.Abandon(&r.state) }) }

// Enclose charges the uplink for a small body that leaves in a message, or reports that it must wait its turn.
func (u *uploads) Enclose(size int64) (ok bool) {
	u.do(func(now peer.Time) { ok = u.server.Enclose(now, size) })
	return ok
}

// UploadRate is the best guess at what the node's own link carries, in bytes a second.
func (u *uploads) UploadRate() (rate int64) {
	u.do(func(now peer.Time) { rate = u.server.Capacity(now) })
	return rate
}

// Withdraw ends the tickets that pass a test, and their uploads.
func (u *uploads) Withdraw(test func(key blob.Key, reader ring.ID) bool) {
	u.do(func(peer.Time) { u.server.Withdraw(test) })
}

// Busy reports that a crowd has left so little of the uplink that a reader had better look elsewhere.
func (u *uploads) Busy() (busy bool) {
	u.do(func(now peer.Time) { busy = u.server.Busy(now) })
	return busy
}

// Engaged reports that one more reader would get less than a laptop's link.
func (u *uploads) Engaged() (engaged bool) {
	u.do(func(now peer.Time) { engaged = u.server.Engaged(now) })
	return engaged
}

// Close ends all uploads, and waits until their bodies are closed. It leaves the socket open.
func (u *uploads) Close() {
	u.do(func(peer.Time) {
		u.closed = true
		u.server.RefuseAll()
	})
	u.workers.Wait()
}

func (u *uploads) receive(from netip.AddrPort, waited time.Duration, datagrams []byte, size int) {
	u.do(func(now peer.Time) {
		if u.closed {
			return
		}
		for datagram := range slices.Chunk(datagrams, size) {
			u.server.ReceiveFrom(now, from, waited, datagram)
		}
	})
}

func (u *uploads) work(ctx context.Context, upload *pull.Upload, batches <-chan pull.Batch) {
	defer u.do(func(peer.Time) { u.server.Fail(upload) }) // no failure, if the upload has ended
	body, size, err := u.config.Open(ctx, upload.Key, upload.Class())
	if err != nil {
		return
	}
	defer body.Close()
	for batch := range batches {
		if size != upload.Size || !u.transmit(upload, body, batch) {
			return
		}
		u.do(func(now peer.Time) { u.server.Sent(now, upload) })
	}
}

func (u *uploads) transmit(upload *pull.Upload, body Body, batch pull.Batch) bool {
	buffers := bufferPool.Get()
	defer bufferPool.Put(buffers)
	plain := buffers.plain[:batch.Size]
	if n, _ := body.ReadAt(plain, batch.Offset); n < len(plain) {
		return false
	}
	u.config.Socket.SendBatch(batch.To, upload.Seal(u.now(), &buffers.sealed, batch, plain))
	return true
}

// serverHost is the pull.Host. Its methods run under the driver's lock.
type serverHost struct{ *uploads }

func (h serverHost) Send(to netip.AddrPort, datagram []byte) { h.outbox.Add(to, datagram) }

func (h serverHost) Transmit(upload *pull.Upload, batch pull.Batch) {
	f, ok := h.batches[upload]
	if !ok {
		ctx, cancel := context.WithCancel(context.Background())
		f = feed{make(chan pull.Batch, 1), cancel}
		h.batches[upload] = f
		h.workers.Go(func() { h.work(ctx, upload, f.batches) })
	}
	f.batches <- batch
}

func (h serverHost) End(upload *pull.Upload) {
	if f, ok := h.batches[upload]; ok {
		f.cancel()
		close(f.batches)
		delete(h.batches, upload)
	}
}

package bulk

import (
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/transport/pull"
)

// uploads runs a pull.Server, with a goroutine for each upload: a slow file holds up nobody else, and
// reading and sealing use all cores.
type uploads struct {
	driver
	config  Config
	server  *pull.Server
	batches map[*pull.Upload]chan pull.Batch
	closed  bool
	workers sync.WaitGroup
}

// batchBuffers are held only while a batch is sent, so that a waiting upload costs no memory.
type batchBuffers struct {
	plain  [pull.MaxBatch * pull.ChunkSize]byte
	sealed [pull.MaxBatch * peer.MaxDatagram]byte
}

var bufferPool = sync.Pool{New: func() any { return new(batchBuffers) }}

func newUploads(config Config) *uploads {
	u := &uploads{config: config, batches: map[*pull.Upload]chan pull.Batch{}}
	u.server = pull.NewServer(serverHost{u}, rand.Reader, config.UploadLimit)
	u.server.Short, u.server.RunningOut = config.Short, config.RunningOut
	u.start(u.server)
	return u
}

// Grant makes a ticket for reader to fetch key with, as often as it likes for two minutes. It does no I/O.
func (u *uploads) Grant(key blob.Key, size int64, reader peer.Identity) (ticket []byte) {
	u.do(func(now peer.Time) { ticket = u.server.Grant(now, key, size, reader) })
	return ticket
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

// Close ends all uploads, and waits until their bodies are closed. It leaves the socket open.
func (u *uploads) Close() {
	u.do(func(peer.Time) {
		u.closed = true
		u.server.RefuseAll()
	})
	u.workers.Wait()
}

func (u *uploads) receive(waited time.Duration, datagram []byte) {
	u.do(func(now peer.Time) {
		if !u.closed {
			u.server.Receive(now, waited, datagram)
		}
	})
}

func (u *uploads) work(upload *pull.Upload, batches <-chan pull.Batch) {
	defer u.do(func(peer.Time) { u.server.Fail(upload) }) // no failure, if the upload has ended
	body, size, err := u.config.Open(upload.Key)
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
	buffers := bufferPool.Get().(*batchBuffers)
	defer bufferPool.Put(buffers)
	plain := buffers.plain[:batch.Size]
	if n, _ := body.ReadAt(plain, batch.Offset); n < len(plain) {
		return false
	}
	u.config.Socket.SendBatch(upload.Reader, upload.Seal(u.now(), &buffers.sealed, batch, plain))
	return true
}

// serverHost is the pull.Host. Its methods run under the driver's lock.
type serverHost struct{ *uploads }

func (h serverHost) Send(to netip.AddrPort, datagram []byte) { h.config.Socket.Send(to, datagram) }

func (h serverHost) Transmit(upload *pull.Upload, batch pull.Batch) {
	batches, ok := h.batches[upload]
	if !ok {
		batches = make(chan pull.Batch, 1)
		h.batches[upload] = batches
		h.workers.Go(func() { h.work(upload, batches) })
	}
	batches <- batch
}

func (h serverHost) End(upload *pull.Upload) {
	if batches, ok := h.batches[upload]; ok {
		close(batches)
		delete(h.batches, upload)
	}
}

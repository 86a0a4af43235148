package pull

import (
	"math"
	"net/netip"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
)

// maxWaitingRuns bounds an upload's queue at 48 KB. An honest reader's runs are some twenty chunks long.
const maxWaitingRuns = 1024

// Upload is one stream at its source. The exported fields never change.
type Upload struct {
	Key  blob.Key
	Size int64

	stream         uint32
	opener, sealer sealer // the server's and Seal's

	grant                   *grant
	layout                  layout
	waiting                 []Batch
	chunksWaiting           int
	checkable               int // the chunks that were asked for, and no check of them. A check costs as much reading as they do
	class                   traffic.Class
	busy                    bool
	sent                    int64 // bytes; the host opens the body for the first
	servedAt                int64 // the number of its last batch, among all of the server's
	began, heardAt, askedAt peer.Time
	sentAt                  peer.Time     // when its last batch left
	idle                    time.Duration // spent with nothing asked for, less a dripGap for each chunk since
}

// Batch is a stretch of a body to be sent.
type Batch struct {
	To     netip.AddrPort
	Offset int64
	Size   int

	run
	firstAsk uint32
	askedAt  peer.Time
}

// sends is how many bytes of the body, or of a check, it puts on the wire.
func (b Batch) sends() int64 {
	if b.check {
		return ChunkSize
	}
	return int64(b.Size)
}

func newUpload(now peer.Time, g *grant, class traffic.Class) *Upload {
	s := newSealer(g.secret)
	return &Upload{Key: g.key, Size: g.size, stream: g.stream, opener: s, sealer: s, grant: g, layout: newLayout(g.size), class: class, began: now}
}

// Class is what its reader wants the body for.
func (u *Upload) Class() traffic.Class { return u.class }

func (u *Upload) ended() bool { return u.grant.upload != u }

// enqueue takes the asks that it has not seen before. One that makes no sense or finds no room is
// passed over, and to the reader it is lost.
func (u *Upload) enqueue(now peer.Time, p pull) {
	u.heardAt = now
	end := uint64(p.firstAsk)
	for _, r := range p.runs {
		end += uint64(r.asks())
		if end <= u.grant.nextAsk || end > math.MaxUint32 {
			continue
		}
		fresh := int(min(uint64(r.asks()), end-u.grant.nextAsk))
		if !r.check {
			r = run{chunk: r.chunk + r.count - fresh, count: fresh}
		}
		u.grant.nextAsk, u.askedAt = end, now
		if r.count > 0 && r.chunk+r.count <= u.layout.chunksIn(u.grant.available()) && u.hasRoomFor(fresh) && u.affords(r) {
			u.waiting = append(u.waiting, Batch{run: r, firstAsk: uint32(end) - uint32(fresh), askedAt: now})
			u.chunksWaiting += fresh
		}
	}
}

// affords keeps count of checkable.
func (u *Upload) affords(r run) bool {
	switch {
	case !r.check:
		u.checkable += r.count
	case r.count > u.checkable || u.layout.pieceOf(r.chunk) != u.layout.pieceOf(r.chunk+r.count-1):
		return false
	default:
		u.checkable -= r.count
	}
	return true
}

// hasRoomFor counts what has been sent too, until the reader has reported on it.
func (u *Upload) hasRoomFor(chunks int) bool {
	unreported := max(int(u.grant.sent)-int(u.grant.arrived)-int(u.grant.lost), 0)
	return len(u.waiting) < maxWaitingRuns && unreported+u.chunksWaiting+chunks <= 2*congestion.MaxWindow
}

func (u *Upload) dequeue(limit int) Batch {
	head := &u.waiting[0]
	batch := *head
	if batch.To = u.grant.addr; batch.check {
		limit = MaxBatch
	}
	piece := u.layout.pieceOf(batch.chunk) // whose last chunk is short, and so ends a batch
	batch.count = min(batch.count, limit, u.layout.firstChunk(piece+1)-batch.chunk)
	within := (batch.chunk - u.layout.firstChunk(piece)) * ChunkSize
	batch.Offset, batch.Size = u.layout.offsetOf(piece)+int64(within), min(batch.count*ChunkSize, u.layout.lengthOf(piece)-within)

	if u.sent > 0 {
		u.idle = max(0, u.idle+max(0, batch.askedAt-u.sentAt)-time.Duration(batch.count)*ofAClient.dripGap)
	}
	head.chunk, head.count = head.chunk+batch.count, head.count-batch.count
	head.firstAsk += uint32(batch.count)
	if u.chunksWaiting -= batch.asks(); head.count == 0 {
		u.waiting = u.waiting[1:]
	}
	return batch
}

// Seal turns a batch's bytes into datagrams, laid end to end in buffer. All but the last are
// peer.MaxDatagram long. It must be called once for a batch, and may run beside the server's methods.
func (u *Upload) Seal(now peer.Time, buffer *[MaxBatch * peer.MaxDatagram]byte, batch Batch, bytes []byte) []byte {
	end, kind := 0, uint8(kindData)
	if batch.check {
		kind, bytes = kindCheck, checkOf(bytes)
	}
	for i := range batch.asks() {
		datagram := header{kind, u.stream, batch.firstAsk + uint32(i)}.append(buffer[end:end])
		chunk := bytes[i*ChunkSize : min((i+1)*ChunkSize, len(bytes))]
		datagram = data{batch.chunk + i, now - batch.askedAt, chunk}.append(datagram)
		end += len(u.sealer.seal(datagram, headerSize))
	}
	return buffer[:end]
}

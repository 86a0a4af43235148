package traffic

import (
	"time"

	"driftwood/internal/peer"
)

// Work is processor time, in units of about 0.1 ms (journal/decisions/overload-simulator.md).
type Work int64

const (
	// Call is a client's at this node's API, even if it is turned away.
	Call Work = 1
	// Request is another node's for its client, without the Body. A get makes two.
	Request Work = 4

	// copyWork is a copy at both its ends, without the Body. mostOwed lets a few batches of small ones go together.
	copyWork Work = 12
	mostOwed      = 64 * copyWork
	// clientsGone is longer than the gap between two calls at a node whose clients are being turned away, and than a lull
	// in their reading. A repair that began with its whole window in such a lull would have them turned away for seconds after it.
	clientsGone = 30 * time.Second
)

// Body is the work of moving so many bytes, at both ends. 2 MB take 8 ms on loopback, and 40 ms where a link spaces their packets out.
func Body(size int64) Work { return Work(size / (12 << 10)) }

// Processor weighs a node's work for clients against its copies. Blobs at risk and clients share it evenly.
// Stranded blobs have what is idle, and a tenth where clients wait. The zero Processor is ready.
type Processor struct {
	owed                     Work // to blobs at risk
	spare                    Work // to stranded ones, in ninths
	idle                     idleness
	clientsUntil, askedUntil peer.Time
}

// ninths makes stranded copies a tenth of all the work.
const ninths = 9

// Serve notes work for a client.
func (p *Processor) Serve(now peer.Time, w Work) {
	p.credit(now, w)
	p.clientsUntil = now + clientsGone
}

// Asked notes a Request. The keepers that fetch a copy make the same, so it does not show that there are clients.
func (p *Processor) Asked(now peer.Time) { p.credit(now, Request) }

func (p *Processor) credit(now peer.Time, w Work) {
	p.owed, p.askedUntil = min(p.owed+w, mostOwed), now+clientsGone
	p.spare = max(p.spare, min(p.spare+w, mostOwed))
}

// Copy notes that a copy of so many bytes begins. No debt is kept that one client's body could not pay.
func (p *Processor) Copy(class Class, size int64) {
	if w := copyWork + Body(size); class == Stranded {
		p.spare = max(p.spare-ninths*w, -ninths*w)
	} else {
		p.owed = max(p.owed-w, copyWork-min(w, mostOwed))
	}
}

// OwesCopy reports whether it is the turn of blobs at risk: clients have lately had more, or there are none.
func (p *Processor) OwesCopy(now peer.Time) bool { return p.owed >= copyWork || now >= p.askedUntil }

// HasClients reports whether any has been served of late.
func (p *Processor) HasClients(now peer.Time) bool { return now < p.clientsUntil }

// Spares reports whether a stranded copy may begin. It is to be asked a few times a second while one waits.
func (p *Processor) Spares(now peer.Time) bool {
	if p.spare <= 0 {
		p.spare += ninths * p.idle.take(now)
	}
	return p.spare > 0 || !p.HasClients(now)
}

// Waited takes how long a message has waited for the processor.
func (p *Processor) Waited(wait time.Duration) { p.idle.note(wait) }

// idleness finds how much work the processor can do before messages wait for it, as a congestion window finds a link's rate.
// Other programs may share the processor, so the node's own use of it would not tell.
type idleness struct {
	rate Work // a second
	at   peer.Time

	waits, longWaits int // since
	since            peer.Time
}

const (
	// The processor is busy if over one message in longAmong waits for longWait. An idle one wakes in a tenth of that.
	longWait, longAmong = 2 * time.Millisecond, 4
	// The rate is doubled or quartered once in each step. It begins at half a percent of a core, and ends at a few cores.
	step                = time.Second
	firstRate, mostRate = 50, 50_000
	// leastRate keeps the copying going where other programs fill the processor, and clients are few.
	leastRate = copyWork
)

func (i *idleness) note(wait time.Duration) {
	if i.waits++; wait >= longWait {
		i.longWaits++
	}
}

// take is the work that has been left idle since the last call.
func (i *idleness) take(now peer.Time) Work {
	if passed := now - i.since; passed >= step {
		switch {
		case passed > clientsGone: // the rate and the waits are of another time
			i.rate = leastRate
		case i.longWaits*longAmong > i.waits:
			i.rate = max(i.rate/4, leastRate)
		default:
			i.rate = min(max(2*i.rate, firstRate), mostRate)
		}
		i.waits, i.longWaits, i.since = 0, 0, now
	}
	work := i.rate * Work(min(now-i.at, step/2)) / Work(time.Second)
	if work > 0 {
		i.at = now
	}
	return work
}

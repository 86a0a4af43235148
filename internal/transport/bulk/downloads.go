package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/transport/pull"
)

// downloads runs a pull.Reader. The socket's goroutine decrypts, or else a lane's. It also writes, if that is prompt, or else the caller's own does.
type downloads struct {
	driver
	reader    *pull.Reader
	lanes     [lanes]lane
	calls     atomic.Int32 // under way
	woken     []*call      // by the datagrams that are being received
	receiving bool
}

func newDownloads(config Config) *downloads {
	d := new(downloads)
	d.reader = pull.NewReader(d.outbox.Add, config.DownloadLimit)
	d.reader.SendByTCP = config.Socket.Bypass
	d.reader.Locate(config.Wired)
	d.start(d.reader, config.Socket)
	return d
}

// Fetch writes a chain to w, a piece at a time and in order, from as many sources as it takes to fill the downlink.
// If w answers blob.ErrWrongPiece, that piece's source is dropped and another is asked for it.
// It returns ErrStalled after about a second in which none of them has sent anything new, or after a
// few in which they only drip. A repair waits ten times as long.
func (d *downloads) Fetch(ctx context.Context, request Request, w io.Writer) (Report, error) {
	if request.Size < 0 || request.Size > blob.MaxChainSize {
		return Report{}, fmt.Errorf("no blob has %d bytes", request.Size)
	}
	c := &call{downloads: d, put: request.Put, prompt: request.Prompt, trails: request.Trails, woken: make(chan struct{}, 1)}
	if request.Order == nil {
		c.put = func(_ blob.Cut, piece []byte) error {
			_, err := w.Write(piece)
			return err
		}
	}
	d.calls.Add(1)
	defer d.calls.Add(-1)
	d.do(func(now peer.Time) {
		if request.Order != nil {
			c.fetch = d.reader.StartInOrder(now, request.Size, request.Had, request.Order, request.Class, c.wake)
		} else {
			c.fetch = d.reader.Resume(now, request.Size, request.Had, request.Class, c.wake)
		}
		c.fetch.ForOthers, c.fetch.Away, c.over = request.ForOthers, request.Away, c.fetch.Taken()
	})
	err := c.run(ctx, request.Sources)
	return c.finish(), err
}

// rest is pull.Reader's, with the timer put off as far.
func (d *downloads) rest() (rest time.Duration) {
	d.do(func(now peer.Time) {
		rest, d.alarm = d.reader.Rest(now), peer.Never
	})
	return rest
}

// deliver runs a step that receives datagrams, and writes the pieces that they complete while those are in this processor's cache.
func (d *downloads) deliver(step func(now peer.Time)) {
	var woken []*call
	d.do(func(now peer.Time) {
		d.receiving = true
		step(now)
		woken, d.woken, d.receiving = d.woken, nil, false
	})
	for _, c := range woken {
		c.writeSome()
	}
}

// mostAtOnce is how many pieces are written before anything else is seen to.
const mostAtOnce = 8

// A call is one Fetch in progress.
type call struct {
	*downloads
	fetch   *pull.Fetch
	prompt  bool
	trails  *atomic.Bool
	woken   chan struct{}
	sources []peer.Contact

	writing sync.Mutex
	put     func(cut blob.Cut, bytes []byte) error
	over    bool
	err     error
}

// wake runs under the driver's lock.
func (c *call) wake() {
	if c.prompt && c.receiving {
		c.downloads.woken = append(c.downloads.woken, c)
	} else {
		c.wakeCaller()
	}
}

func (c *call) wakeCaller() {
	select {
	case c.woken <- struct{}{}:
	default:
	}
}

func (c *call) run(ctx context.Context, sources <-chan Source) error {
	for c.wakeCaller(); ; { // it may want nothing
		select {
		case <-ctx.Done():
			return c.end(ctx.Err())
		case <-c.woken:
			if c.writeSome() {
				return c.end(nil)
			}
		case source, ok := <-sources:
			if ok {
				c.add(source, len(sources) == 0)
			} else {
				sources = nil
			}
		}
	}
}

// end returns the outcome, which is err if there is none yet. Nothing is written afterwards.
func (c *call) end(err error) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if !c.over {
		c.over, c.err = true, err
	}
	return c.err
}

// add asks at once, unless another source is already waiting, which may be a better one.
func (c *call) add(source Source, last bool) {
	from := pull.Source{ID: source.ID, Addr: source.Addr, Ticket: source.Ticket, RTT: source.RTT, UsualRTT: source.UsualRTT, Campus: source.Campus, Near: source.Near, Patience: source.Patience, Wait: source.Wait}
	c.do(func(now peer.Time) {
		if source.Dropped {
			c.fetch.Retire(source.ID)
		} else if c.reader.AddSource(now, c.fetch, from) {
			c.sources = append(c.sources, source.Contact)
		}
		if last {
			c.reader.Tick(now)
		}
	})
}

// writeSome passes on a few pieces, and leaves the rest to the caller's goroutine.
func (c *call) writeSome() (over bool) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.over {
		return true
	}
	var taken [mostAtOnce]*pull.Piece
	pieces := taken[:0]
	var stalled, last, more bool
	c.do(func(peer.Time) {
		for len(pieces) < mostAtOnce && c.fetch.Ready() {
			pieces = append(pieces, c.fetch.Take())
		}
		if len(pieces) > 0 && c.trails != nil {
			c.trails.Store(c.fetch.Trails())
		}
		stalled, last, more = c.fetch.Stalled(), c.fetch.Taken(), c.fetch.Ready()
	})
	switch err := c.write(pieces); {
	case errors.Is(err, blob.ErrWrongPiece):
		more = true
	case err != nil || last:
		c.over, c.err = true, err
	case stalled && !more:
		c.over, c.err = true, ErrStalled
	}
	if more || c.over {
		c.wakeCaller()
	}
	return c.over
}

// write releases the pieces, or from a wrong one on gives them back to the reader.
func (c *call) write(pieces []*pull.Piece) (err error) {
	for i, piece := range pieces {
		if err == nil {
			err = c.put(piece.Cut, piece.Bytes())
		}
		if errors.Is(err, blob.ErrWrongPiece) {
			c.do(func(now peer.Time) { c.reader.Reject(now, c.fetch, piece, pieces[i+1:]...) })
			return err
		}
		piece.Release()
	}
	return err
}

func (c *call) finish() (report Report) {
	c.do(func(now peer.Time) {
		c.reader.Stop(now, c.fetch)
		report.FirstByte = c.fetch.FirstByte()
		for i, share := range c.fetch.Shares() {
			report.Shares = append(report.Shares, Share{c.sources[i], share})
		}
	})
	return report
}

package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/transport/pull"
)

// downloads runs a pull.Reader. The socket's goroutine decrypts, or else a lane's; each caller's own writes.
type downloads struct {
	driver
	reader *pull.Reader
	lanes  [lanes]lane
}

func newDownloads(config Config) *downloads {
	d := new(downloads)
	d.reader = pull.NewReader(d.outbox.Add, config.DownloadLimit)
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
	c := &call{downloads: d, woken: make(chan struct{}, 1)}
	d.do(func(now peer.Time) {
		c.fetch = d.reader.Resume(now, request.Size, request.Had, request.Class, c.wake)
		c.over = c.fetch.Taken()
	})
	err := c.run(ctx, request, w)
	return c.finish(), err
}

// A call is one Fetch in progress.
type call struct {
	*downloads
	fetch   *pull.Fetch
	woken   chan struct{}
	sources []peer.Contact
	over    bool
}

func (c *call) wake() {
	select {
	case c.woken <- struct{}{}:
	default:
	}
}

func (c *call) run(ctx context.Context, request Request, w io.Writer) (err error) {
	for sources := request.Sources; err == nil && !c.over; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-c.woken:
			err = c.write(w)
		case source, ok := <-sources:
			if ok {
				c.add(source, len(sources) == 0)
			} else {
				sources = nil
			}
		}
	}
	return err
}

// add asks at once, unless another source is already waiting, which may be a better one.
func (c *call) add(source Source, last bool) {
	from := pull.Source{ID: source.ID, Addr: source.Addr, Ticket: source.Ticket, RTT: source.RTT, Campus: source.Campus, Near: source.Near, Patience: source.Patience}
	c.do(func(now peer.Time) {
		if c.reader.AddSource(now, c.fetch, from) {
			c.sources = append(c.sources, source.Contact)
		}
		if last {
			c.reader.Tick(now)
		}
	})
}

// write passes on one piece, and comes back for the next through run, which sees to everything else.
func (c *call) write(w io.Writer) error {
	var piece *pull.Piece
	var stalled bool
	c.do(func(peer.Time) { piece, stalled, c.over = c.fetch.Take(), c.fetch.Stalled(), c.fetch.Taken() })
	if piece == nil && stalled {
		return ErrStalled
	} else if piece == nil {
		return nil
	}
	c.wake()
	_, err := w.Write(piece.Bytes())
	if errors.Is(err, blob.ErrWrongPiece) {
		c.over = false
		c.do(func(now peer.Time) { c.reader.Reject(now, c.fetch, piece) })
		return nil
	}
	piece.Release()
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

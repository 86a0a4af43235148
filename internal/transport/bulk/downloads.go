package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/transport/pull"
)

// What a source's round trip is taken to be until it has been measured.
const campusRTT, distantRTT = 3 * time.Millisecond, 50 * time.Millisecond

// downloads runs a pull.Reader. The socket's goroutine decrypts; each caller's own writes.
type downloads struct {
	driver
	reader *pull.Reader
}

func newDownloads(config Config) *downloads {
	d := &downloads{reader: pull.NewReader(config.Socket.Send, config.DownloadLimit)}
	d.start(d.reader)
	return d
}

func (d *downloads) receive(waited time.Duration, datagram []byte) {
	d.do(func(now peer.Time) { d.reader.Receive(now, waited, datagram) })
}

// Fetch writes the body to w, in order, from as many sources as it takes to fill the downlink.
// It returns ErrStalled after about a second in which none of them has sent anything new, or after a
// few in which they only drip. A repair waits ten times as long.
func (d *downloads) Fetch(ctx context.Context, request Request, w io.Writer) (Report, error) {
	if request.Size < 0 || request.Size > blob.MaxSize {
		return Report{}, fmt.Errorf("no blob has %d bytes", request.Size)
	}
	c := &call{downloads: d, woken: make(chan struct{}, 1)}
	d.do(func(now peer.Time) { c.fetch = d.reader.Start(now, request.Size, request.Class, c.wake) })
	err := c.run(ctx, request, w)
	return c.finish(), err
}

// A call is one Fetch in progress.
type call struct {
	*downloads
	fetch   *pull.Fetch
	woken   chan struct{}
	sources []peer.Contact
	written int64
}

func (c *call) wake() {
	select {
	case c.woken <- struct{}{}:
	default:
	}
}

func (c *call) run(ctx context.Context, request Request, w io.Writer) (err error) {
	for sources := request.Sources; err == nil && c.written < request.Size; {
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
	guess := distantRTT
	if source.SameCampus {
		guess = campusRTT
	}
	c.do(func(now peer.Time) {
		if c.reader.AddSource(now, c.fetch, source.Addr, source.Ticket, cmp.Or(source.RTT, guess)) {
			c.sources = append(c.sources, source.Contact)
		}
		if last {
			c.reader.Tick(now)
		}
	})
}

// write passes on one block, and comes back for the next through run, which sees to everything else.
func (c *call) write(w io.Writer) error {
	var block *pull.Block
	var stalled bool
	c.do(func(peer.Time) { block, stalled = c.fetch.Take(), c.fetch.Stalled() })
	if stalled {
		return ErrStalled
	} else if block == nil {
		return nil
	}
	defer block.Release()
	c.wake()
	n, err := w.Write(block.Bytes())
	c.written += int64(n)
	return err
}

func (c *call) finish() (report Report) {
	c.do(func(now peer.Time) {
		c.reader.Stop(now, c.fetch)
		report.FirstByte = c.fetch.FirstByte()
		for i, share := range c.fetch.Shares() {
			report.Shares = append(report.Shares, Share{Contact: c.sources[i], Bytes: share.Bytes, Failed: share.Failed})
		}
	})
	return report
}

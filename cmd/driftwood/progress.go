package main

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// rateWindow smooths the rate: parts arrive in bursts, and a stall should still show soon.
const rateWindow = 10 * time.Second

// progressBar shows bytes, rate and time left on standard error, if that is a terminal.
type progressBar struct {
	verb    string
	display *mpb.Progress // nil when not on a terminal
	bar     *mpb.Bar
	moved   atomic.Int64 // the bytes that were really transferred, which alone make the rate
}

func newProgressBar(verb string) *progressBar {
	p := &progressBar{verb: verb}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		p.display = mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(40))
	}
	return p
}

func (p *progressBar) Visible() bool { return p.display != nil }

// Begin starts a count. A total of 0 means that it is not known.
func (p *progressBar) Begin(total int64) {
	if !p.Visible() {
		return
	}
	if p.bar != nil {
		p.bar.Abort(true)
	}
	var meter rateMeter
	p.bar = p.display.New(total, mpb.BarStyle().Lbound("").Filler("━").Tip("╸").Padding("·").Rbound(""),
		mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(p.verb)),
		mpb.AppendDecorators(decor.Any(func(s decor.Statistics) string {
			return describeProgress(s.Current, total, meter.rate(time.Now(), p.moved.Load()))
		})))
}

func (p *progressBar) Advance(bytes int64, reused bool) {
	if !reused {
		p.moved.Add(bytes)
	}
	if p.bar != nil {
		p.bar.IncrInt64(bytes)
	}
}

// Printf writes a message above the bar.
func (p *progressBar) Printf(format string, args ...any) {
	if p.Visible() {
		fmt.Fprintf(p.display, format, args...)
	} else {
		fmt.Fprintf(os.Stderr, format, args...)
	}
}

// End clears the bar away.
func (p *progressBar) End() {
	if p.bar != nil {
		p.bar.Abort(true)
	}
	if p.Visible() {
		p.display.Wait()
	}
}

func describeProgress(done, total int64, rate float64) string {
	text := humanize.Bytes(uint64(done))
	if total > 0 {
		text += " of " + humanize.Bytes(uint64(total))
	}
	if rate < 1 {
		return text
	}
	text += ", " + humanize.Bytes(uint64(rate)) + "/s"
	if total > done {
		text += fmt.Sprintf(", %v left", time.Duration(float64(total-done)/rate+1)*time.Second)
	}
	return text
}

// rateMeter measures bytes a second over the last rateWindow.
type rateMeter struct{ samples []rateSample }

type rateSample struct {
	at    time.Time
	bytes int64
}

func (m *rateMeter) rate(now time.Time, bytes int64) float64 {
	m.samples = append(m.samples, rateSample{now, bytes})
	for now.Sub(m.samples[0].at) > rateWindow {
		m.samples = m.samples[1:]
	}
	first := m.samples[0]
	return float64(bytes-first.bytes) / max(now.Sub(first.at), time.Second).Seconds()
}

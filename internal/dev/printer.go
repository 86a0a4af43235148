package dev

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// A terminal's codes for styles of text.
const (
	bold   = "1"
	faint  = "2"
	green  = "32"
	yellow = "33"
	cyan   = "36"
)

// barWidth is the length of a histogram's bar that stands for every get.
const barWidth = 40

// printer tells the story, a whole line at a time.
type printer struct {
	mu     sync.Mutex
	out    io.Writer
	colour bool
}

func (p *printer) line(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.out, text)
}

func (p *printer) styled(style, format string, args ...any) string {
	text := fmt.Sprintf(format, args...)
	if !p.colour {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}

func (p *printer) heading(format string, args ...any) { p.line("\n" + p.styled(bold, format, args...)) }
func (p *printer) command(format string, args ...any) { p.line("  " + p.styled(cyan, format, args...)) }
func (p *printer) done(format string, args ...any)    { p.report(true, format, args...) }
func (p *printer) warn(format string, args ...any)    { p.report(false, format, args...) }

func (p *printer) report(good bool, format string, args ...any) {
	mark := p.styled(yellow, "!")
	if good {
		mark = p.styled(green, "✓")
	}
	p.line("  " + mark + " " + fmt.Sprintf(format, args...))
}

func (p *printer) event(format string, args ...any) {
	p.line("  " + p.styled(faint, "%s", time.Now().Format(time.TimeOnly)) + "  " + fmt.Sprintf(format, args...))
}

func (p *printer) histogram(batch reads) {
	counted := 0
	for _, limit := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, inTime} {
		count := batch.within(limit) - counted
		counted += count
		length := (count*barWidth + len(batch.waits) - 1) / max(len(batch.waits), 1) // one get still shows
		p.line(fmt.Sprintf("    ≤ %5v  %s %d", limit, p.styled(cyan, "%s", strings.Repeat("█", max(length, 0))), count))
	}
}

func since(start time.Time) string { return brief(time.Since(start)) }

func brief(d time.Duration) string {
	if d < time.Second {
		return fmt.Sprintf("%d ms", max(d.Milliseconds(), 1))
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}

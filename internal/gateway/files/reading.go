package files

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
)

// Every request by name looks the name up, and so does each seek of a player. The bytes need not wait for that: they are
// fetched meanwhile from the file that the address last led to, and used only if it turns out to lead there still.

// An address or a type is remembered for longer than a lecture lasts.
const rememberedFiles, rememberedFor = 1024, 3 * time.Hour

// A reading is one request's reader of a file.
type reading struct {
	*course.Reader
	file   manifest.Entry
	answer atomic.Pointer[heldStatus] // once the file has been found
	// isInGap is nil unless the request is a player's seek. It reports whether the node has been cut off since that.
	isInGap func() bool
}

// Read begins the answer to a seek that finds no network, though it has no byte yet. The player then waits out the gap,
// as it would for a web server. It would take a refusal for the end of the lecture.
func (g *reading) Read(p []byte) (int, error) {
	n, err := g.Reader.Read(p)
	answer := g.answer.Load()
	if !client.MayPass(err) || g.isInGap == nil || answer == nil || answer.status != http.StatusPartialContent || answer.sent.Load() || !g.isInGap() {
		return n, err
	}
	answer.finish(nil)
	_ = http.NewResponseController(answer.ResponseWriter).Flush() // a player that has left ends the read
	g.Retry()
	return g.Reader.Read(p)
}

func (c *Courses) newReading(r *http.Request, file manifest.Entry) *reading {
	from, until, _ := rangeOf(r)
	g := &reading{file: file}
	// A player that asks for a later part of the file has begun too.
	isLater := from > 0 || from < 0 && r.Header.Get("Range") != ""
	g.Reader = c.Library.NewReader(api.WithStreaming(r.Context(), func() bool {
		answer := g.answer.Load()
		return isLater || answer != nil && answer.sent.Load()
	}), file)
	g.Until, g.Steady, g.Forwards = until, r.Header.Get("Range") == "" && !isPlayer(r), true
	if began := time.Now(); isSeek(r) && c.node != nil {
		g.isInGap = func() bool { return c.node.WasCutOff(began) }
	}
	return g
}

// headStart begins to fetch a range, if its address is known. It may return nil.
func (c *Courses) headStart(r *http.Request) *reading {
	file, known := c.addresses.Get(r.URL.Path)
	from, _, ok := rangeOf(r)
	if !known || !ok || r.Method != http.MethodGet || r.Header.Get("If-None-Match") != "" {
		return nil
	}
	g := c.newReading(r, file)
	g.Begin(from)
	return g
}

// guessTime outlasts the lookup and the redirect on a slow link.
const guessTime = 3 * time.Second

// guessing has the manifests that lead to a lecture fetched while a player's first request has the course's name looked up.
func (c *Courses) guessing(r *http.Request) *http.Request {
	if !isPlayer(r) || r.URL.Query().Has("edition") {
		return r
	}
	call, path := due.Without(context.WithoutCancel(r.Context())), r.PathValue("path")
	return r.WithContext(names.WithGuess(r.Context(), func(edition blob.Key) {
		go func() {
			ctx, cancel := context.WithTimeout(call, guessTime)
			defer cancel()
			c.Library.WarmPath(ctx, edition, path)
		}()
	}))
}

var oneRange = regexp.MustCompile(`^bytes=([0-9]{1,18})-([0-9]{0,18})$`)

// rangeOf returns the offsets at which a Range begins and ends. until is zero if it is open, and from is -1 unless ok.
func rangeOf(r *http.Request) (from, until int64, ok bool) {
	match := oneRange.FindStringSubmatch(r.Header.Get("Range"))
	if match == nil {
		return -1, 0, false
	}
	from, _ = strconv.ParseInt(match[1], 10, 64) // so few digits always fit
	if last, err := strconv.ParseInt(match[2], 10, 64); err == nil {
		until = last + 1
	}
	return from, until, true
}

package files

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/api"
)

// An address with a course's name leads to other bytes as editions come, and few clients say which file a range is to
// continue. Nor can such a request be given the whole file: wget would skip what it has, and append the rest.
// So it is answered only if that address has never led to another file, and players are sent to one that never will.

const (
	editionsAtOnce = 16
	// startPatience is how long a range from the first byte waits for earlier editions, before it is sent on without them.
	startPatience = time.Second
)

var rangeFromStart = regexp.MustCompile(`^bytes=0-([0-9]*)$`)

// prefixAsked returns how many of a file's first bytes a request asks for. It is false if the range begins elsewhere.
func prefixAsked(r *http.Request) (length int64, ok bool) {
	match := rangeFromStart.FindStringSubmatch(r.Header.Get("Range"))
	if match == nil {
		return 0, false
	}
	last, err := strconv.ParseInt(match[1], 10, 63)
	if err != nil {
		return math.MaxInt64, true
	}
	return last + 1, true
}

// isBlindRange reports whether a request asks for a range without saying of which file.
func isBlindRange(r *http.Request, file Found) bool {
	if !file.FollowsName() || r.Header.Get("Range") == "" || r.Header.Get("If-Range") != "" {
		return false
	}
	tag := r.Header.Get("If-Match")
	return tag == "" || tag == "*"
}

// isPlayer knows a browser's <video> and <audio>, and the players that could also tune in to a radio: ffmpeg, mpv and VLC.
func isPlayer(r *http.Request) bool {
	dest := r.Header.Get("Sec-Fetch-Dest")
	return dest == "video" || dest == "audio" || r.Header.Get("Icy-MetaData") != ""
}

// mayResume knows the downloaders that append a range to what they have. curl does so only with a range that has no end.
func mayResume(r *http.Request) bool {
	program, _, _ := strings.Cut(r.UserAgent(), "/")
	_, fromStart := prefixAsked(r)
	return !fromStart && (program == "Wget" || program == "aria2" || program == "curl" && strings.HasSuffix(r.Header.Get("Range"), "-"))
}

// serveByAddress is ServeUnjoined for /files/, which sends a client that will seek to an address that cannot change.
func (c *Courses) serveByAddress(w http.ResponseWriter, r *http.Request, file Found) {
	if c.serveView(w, r, file) {
		return
	}
	if _, fromStart := prefixAsked(r); fromStart && isBlindRange(r, file) && c.needsEdition(r, file) {
		sendToEdition(w, r, file)
		return
	}
	c.ServeUnjoined(w, r, file)
}

// needsEdition reports whether a client that begins a file is likely to seek in it, and could then be refused.
func (c *Courses) needsEdition(r *http.Request, file Found) bool {
	if isPlayer(r) {
		return true
	}
	if r.Header.Get("Range") != "bytes=0-" {
		return false
	}
	ctx, cancel := context.WithTimeout(r.Context(), startPatience)
	defer cancel()
	others, err := c.OtherFiles(ctx, file)
	return err != nil || len(others) > 0
}

// sendToEdition redirects to the same address, held to the edition that it leads to now.
func sendToEdition(w http.ResponseWriter, r *http.Request, file Found) {
	query := r.URL.Query()
	query.Set("edition", file.Edition.ID())
	file.MarkConfirmed(w)
	// ffmpeg seeks at the new address only if the first age here is long. No cache may keep the answer all the same.
	w.Header().Set("Cache-Control", "s-maxage=86400, max-age=0, private")
	http.Redirect(w, r, r.URL.EscapedPath()+"?"+query.Encode(), http.StatusFound)
}

// ServeUnjoined is ServeFile, but refuses a range that could be taken for part of another edition's file.
func (c *Courses) ServeUnjoined(w http.ResponseWriter, r *http.Request, file Found) {
	length, fromStart := prefixAsked(r)
	if !isBlindRange(r, file) || fromStart && length >= file.Size {
		c.ServeFile(w, r, file)
		return
	}
	if err := c.Library.CheckTakedown(r.Context(), file.Entry); err != nil {
		api.WriteError(w, err)
		return
	}
	advice := fmt.Sprintf("download it from its start, send If-Range, or put %s in place of the course's name", file.Edition.Key)
	others, err := c.OtherFiles(r.Context(), file)
	if err == nil && len(others) == 0 && mayResume(r) {
		file.Edition = c.lookAgain(r.Context(), file)
	}
	switch {
	case err != nil:
		api.WriteError(w, Unproved(err, advice))
	case len(others) > 0:
		api.WriteError(w, api.Errorf(client.ErrNeedsCondition, "another edition had other bytes here, so a range could join the two: %s", advice))
	case !file.Edition.Confirmed && mayResume(r): // a follower has every edition up to its own, but the download may have begun elsewhere
		api.WriteError(w, Unproved(errors.New("a newer one may be out of reach"), advice))
	default:
		c.ServeFile(w, r, file)
	}
}

// Unproved is the refusal for an error of OtherFiles. It is never "not found" or "gone", since the file itself is there.
func Unproved(cause error, advice string) error {
	kind := client.ErrNeedsCondition
	if errors.Is(cause, client.ErrRetryLater) && !errors.Is(cause, client.ErrGap) {
		kind = client.ErrRetryLater
	}
	return api.Errorf(kind, "another edition may have had other bytes here (%v): %s", cause, advice)
}

// OtherFiles returns what else a file's name and path have ever led to.
func (c *Courses) OtherFiles(ctx context.Context, file Found) ([]manifest.Entry, error) {
	editions, err := c.registry.History(ctx, file.asked, file.Edition.Edition)
	if err != nil {
		return nil, err
	}
	files := make([]manifest.Entry, len(editions))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(editionsAtOnce)
	for i, edition := range editions {
		reads.Go(func() (err error) {
			files[i], err = c.entryAt(ctx, edition.Key, file.path)
			if errors.Is(err, course.ErrNoSuchPath) {
				files[i] = file.Entry
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(files, func(e manifest.Entry) bool { return e.Key == file.Key && e.Sum == file.Sum }), nil
}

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
	if !file.Edition.Confirmed {
		return true
	}
	ctx, cancel := context.WithTimeout(r.Context(), startPatience)
	defer cancel()
	changed, err := c.hasChanged(ctx, file)
	return err != nil || changed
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
	err := c.Library.CheckTakedown(r.Context(), file.Entry)
	if err == nil {
		file, err = c.CheckUnchanged(r, file)
	}
	if err != nil {
		api.WriteError(w, err)
		return
	}
	c.ServeFile(w, r, file)
}

// CheckUnchanged refuses a request for a file unless its address has never led to other bytes, at any node.
// It returns the file with all that is then known of its edition. It never says "not found" or "gone", since the file itself is there.
func (c *Courses) CheckUnchanged(r *http.Request, file Found) (Found, error) {
	if !file.FollowsName() {
		return file, nil
	}
	changed, err := c.hasChanged(r.Context(), file)
	if err == nil && !changed {
		file.Edition = c.lookAgain(r.Context(), file)
	}
	why := "another edition had other bytes here, which could be taken for these"
	switch {
	case errors.Is(err, client.ErrRetryLater) && !errors.Is(err, client.ErrGap):
		return file, api.Errorf(client.ErrRetryLater, "another edition may have had other bytes here (%v): try again, or use %s/%s", err, file.asked, file.LastingPath())
	case err != nil:
		why = fmt.Sprintf("another edition may have had other bytes here (%v)", err)
	case changed:
	case !file.Edition.Confirmed: // a follower has every edition up to its own, but a download may have begun elsewhere
		why = "a newer edition may be out of reach, and have other bytes here"
	default:
		return file, nil
	}
	return file, refuseFor(r, file.asked, file.LastingPath(), why)
}

// hasChanged reports whether a file's name and path have ever led to another file.
func (c *Courses) hasChanged(ctx context.Context, file Found) (bool, error) {
	editions, err := c.registry.History(ctx, file.asked, file.Edition.Edition)
	if err != nil {
		return false, err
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
		return false, err
	}
	return slices.ContainsFunc(files, func(e manifest.Entry) bool { return e.Key != file.Key || e.Sum != file.Sum }), nil
}

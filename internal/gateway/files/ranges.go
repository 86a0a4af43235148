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

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/gateway/api"
)

// An address with a course's name leads to other bytes as editions come, and few clients say which file a range is to
// continue. Nor can such a request be given the whole file: wget would skip what it has, and append the rest.
// So it is answered only if that address has never led to another file, and players are sent to one that never will.

const editionsAtOnce = 16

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

// serveByAddress is ServeUnjoined for /files/, which has views for people and holds players to an edition.
func (c *Courses) serveByAddress(w http.ResponseWriter, r *http.Request, file Found) {
	if file.Edition != nil && file.IsCut() && r.Header.Get("Range") != "" {
		c.addresses.Put(r.URL.Path, file.Entry, 1+len(r.URL.Path)>>10)
	}
	if !c.openPage(w, r, file) && !c.serveView(w, r, file) && !c.holdToEdition(w, r, file) {
		c.ServeUnjoined(w, r, file)
	}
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
	case client.MayPass(err):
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
	same := make([]bool, len(editions))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(editionsAtOnce)
	for i, edition := range editions {
		reads.Go(func() error {
			if same[i] = c.hasTreeOf(ctx, edition.Key, file); same[i] {
				return nil
			}
			other, err := c.findIn(ctx, edition, file.path)
			if errors.Is(err, course.ErrNoSuchPath) {
				same[i] = true
				return nil
			} else if err == nil {
				same[i], err = c.Library.IsSameFile(ctx, other.Entry, file.Entry)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return false, err
	}
	return slices.Contains(same, false), nil
}

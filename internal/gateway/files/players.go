package files

import (
	"context"
	"net/http"
	"time"

	"driftwood/internal/blob"
)

// A player seeks by ranges that do not say which file they continue. So as it begins a file by name, it is held to that edition.

const (
	// startPatience is how long a range from the first byte waits for earlier editions, before it is sent on without them.
	startPatience = time.Second
	// holdFor outlasts any lecture. A player that seeks later still is refused, and joins no editions.
	holdFor = 24 * time.Hour
)

// isRadio knows the players that could also tune in to a radio: ffmpeg, mpv and GStreamer.
func isRadio(r *http.Request) bool { return r.Header.Get("Icy-MetaData") != "" }

// isPlayer also knows a browser's <video> and <audio>.
func isPlayer(r *http.Request) bool {
	dest := r.Header.Get("Sec-Fetch-Dest")
	return dest == "video" || dest == "audio" || isRadio(r)
}

// isSeek reports whether a player asks for a later part of a file. VLC shows itself only by asking for all the rest, if the file is the same.
func isSeek(r *http.Request) bool {
	from, until, _ := rangeOf(r)
	return from > 0 && (isPlayer(r) || until == 0 && r.Header.Get("If-Match") != "")
}

// holdToEdition redirects a client that will seek to an address that cannot change. It reports whether it has answered.
func (c *Courses) holdToEdition(w http.ResponseWriter, r *http.Request, file Found) bool {
	if !file.FollowsName() {
		return false
	}
	// GStreamer begins with no range, and asks the first address again for each seek. But it keeps cookies for as long as it runs.
	// A request with no range begins anew all the same, or a lecture that is opened again would be the old one.
	name, id := "driftwood-edition-"+blob.KeyOf([]byte(r.URL.Path)).String()[:16], file.Edition.ID()
	switch begun, err := r.Cookie(name); {
	case isRadio(r) && r.Header.Get("Range") == "":
		http.SetCookie(w, &http.Cookie{Name: name, Value: id, MaxAge: int(holdFor.Seconds()), HttpOnly: true})
	case isRadio(r) && err == nil:
		id = begun.Value
	case !c.beginsToSeek(r, file):
		return false
	}
	if id == file.Edition.ID() {
		file.MarkConfirmed(w)
	}
	query := r.URL.Query()
	query.Set("edition", id)
	// ffmpeg seeks at the new address only if the first age here is long. No cache may keep the answer all the same.
	w.Header().Set("Cache-Control", "s-maxage=86400, max-age=0, private")
	http.Redirect(w, r, r.URL.EscapedPath()+"?"+query.Encode(), http.StatusFound)
	return true
}

// beginsToSeek reports whether a request is the first range of a client whose later ones could be refused.
func (c *Courses) beginsToSeek(r *http.Request, file Found) bool {
	switch _, fromStart := prefixAsked(r); {
	case !fromStart || !isBlindRange(r, file):
		return false
	case isPlayer(r):
		return true
	case r.Header.Get("Range") != "bytes=0-":
		return false
	case !file.Edition.Confirmed:
		return true
	}
	ctx, cancel := context.WithTimeout(r.Context(), startPatience)
	defer cancel()
	changed, err := c.hasChanged(ctx, file)
	return err != nil || changed
}

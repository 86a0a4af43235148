package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

var errBlobTooLarge = Errorf(client.ErrTooLarge, "a blob is 64 MiB at most: store a larger file with `driftwood publish`")

func withKey(answer func(http.ResponseWriter, *http.Request, blob.Key) error) Func {
	return func(w http.ResponseWriter, r *http.Request) error {
		key, err := blob.ParseKey(r.PathValue("key"))
		if err != nil {
			return Errorf(client.ErrInvalid, "%w", err)
		}
		return answer(w, r, key)
	}
}

func (s *Server) getBlob(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	fetched, err := s.node.Get(r.Context(), key)
	if err != nil {
		return err
	}
	defer fetched.Body.Close()

	w.Header().Set(client.HopsHeader, strconv.Itoa(fetched.Hops))
	for _, step := range fetched.Steps {
		tenths := int(step.Took.Round(time.Millisecond/10) / (time.Millisecond / 10)) // to format a float takes ten times as long
		w.Header().Add("Server-Timing", step.Name+";dur="+strconv.Itoa(tenths/10)+"."+strconv.Itoa(tenths%10))
	}
	serveBlob(w, r, key, fetched.Body)
	return nil
}

func (s *Server) getLocal(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	body, err := s.node.Local(r.Context(), key)
	if err != nil {
		return err
	}
	defer body.Close()
	serveBlob(w, r, key, body)
	return nil
}

func serveBlob(w http.ResponseWriter, r *http.Request, key blob.Key, body io.ReadSeeker) {
	// Anybody's bytes are served from the API's own origin here, so no browser may take them for a page.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Security-Policy", "sandbox")
	w.Header().Set("ETag", `"`+key.String()+`"`)
	ServeContent(w, r, body)
}

// emptySuffix is a range of the last no bytes.
var emptySuffix = regexp.MustCompile(`([=,])\s*-\s*0+\b`)

// otherUnit is a range that a server must ignore (RFC 9110, 14.2).
var otherUnit = regexp.MustCompile(`^[\w-]+=`)

// ServeContent is http.ServeContent with refusals in JSON, and without its 206 for a range of no bytes.
func ServeContent(w http.ResponseWriter, r *http.Request, body io.ReadSeeker) {
	if ranges := r.Header.Get("Range"); ranges != "" {
		r = r.Clone(r.Context())
		if size, err := body.Seek(0, io.SeekEnd); err == nil && size == 0 || !strings.HasPrefix(ranges, "bytes=") && otherUnit.MatchString(ranges) {
			r.Header.Del("Range")
		} else if err == nil {
			r.Header.Set("Range", emptySuffix.ReplaceAllString(ranges, fmt.Sprintf("${1}%d-", size)))
		}
	}
	// A client's date may be that of its own clock, so only the very date that was given out says that nothing has changed.
	lastModified := w.Header().Get("Last-Modified")
	if since := r.Header.Get("If-Modified-Since"); since != "" && since != lastModified {
		r = r.Clone(r.Context())
		r.Header.Del("If-Modified-Since")
	}
	var modified time.Time
	if lastModified != "" {
		modified, _ = http.ParseTime(lastModified)
	}
	http.ServeContent(&jsonErrors{ResponseWriter: w, advice: "check the Range and If- headers against its size and key"}, r, "", modified, body)
}

func (s *Server) putBlob(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	return s.store(w, r, &key)
}

func (s *Server) postBlob(w http.ResponseWriter, r *http.Request) error { return s.store(w, r, nil) }

// tagged passes a request's client.TagHeader and client.BeyondQuotaHeader on to the node.
func tagged(r *http.Request) context.Context {
	return client.WithTag(excused(r), r.Header.Get(client.TagHeader))
}

// excused passes on only the latter.
func excused(r *http.Request) context.Context {
	if r.Header.Get(client.BeyondQuotaHeader) == "1" {
		return client.BeyondQuota(r.Context())
	}
	return r.Context()
}

func (s *Server) store(w http.ResponseWriter, r *http.Request, want *blob.Key) error {
	if r.ContentLength > blob.MaxSize {
		return errBlobTooLarge
	}
	receipt, err := s.node.Put(tagged(r), newUpload(w, r, blob.MaxSize, errBlobTooLarge), r.ContentLength, want)
	if err != nil {
		return err
	}
	w.Header().Set("Location", "/v1/blobs/"+receipt.Key)
	return WriteJSON(w, http.StatusCreated, receipt)
}

func (s *Server) lookup(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	route, err := s.node.Lookup(r.Context(), key)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, route)
}

func (s *Server) where(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	placement, err := s.node.Where(r.Context(), key)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, placement)
}

func (s *Server) takedown(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	gone, err := s.node.TakenDown(r.Context(), key)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, client.Takedown{TakenDown: gone})
}

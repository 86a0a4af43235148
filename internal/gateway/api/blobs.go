package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

// uploadSilence is how long an upload may send nothing before it loses its place in the node.
const uploadSilence = 30 * time.Second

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
		w.Header().Add("Server-Timing", fmt.Sprintf("%s;dur=%.1f", step.Name, milliseconds(step.Took)))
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
	http.ServeContent(&jsonErrors{ResponseWriter: w, advice: "check the Range and If- headers against the blob's size and key"}, r, "", time.Time{}, body)
}

func (s *Server) putBlob(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	return s.store(w, r, &key)
}

func (s *Server) postBlob(w http.ResponseWriter, r *http.Request) error { return s.store(w, r, nil) }

func (s *Server) store(w http.ResponseWriter, r *http.Request, want *blob.Key) error {
	if r.ContentLength > blob.MaxSize {
		return errBlobTooLarge
	}
	receipt, err := s.node.Put(r.Context(), newUpload(w, r, blob.MaxSize, errBlobTooLarge), r.ContentLength, want)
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

// upload is a request's body, bounded in size and in how long it may stall.
type upload struct {
	body       io.Reader
	connection *http.ResponseController
	tooLarge   error
}

func newUpload(w http.ResponseWriter, r *http.Request, limit int64, tooLarge error) *upload {
	return &upload{http.MaxBytesReader(w, r.Body, limit), http.NewResponseController(w), tooLarge}
}

func (u *upload) Read(p []byte) (int, error) {
	// Deadlines fail only on a connection that has none, such as a test's recorder.
	_ = u.connection.SetReadDeadline(time.Now().Add(uploadSilence))
	n, err := u.body.Read(p)
	switch _, overLimit := errors.AsType[*http.MaxBytesError](err); {
	case err == nil:
	case err == io.EOF: // from here on the client is rightly silent, however long the put takes
		_ = u.connection.SetReadDeadline(time.Time{})
	case overLimit:
		err = u.tooLarge
	default:
		err = Errorf(client.ErrInvalid, "the upload broke off, so send it again: %w", err)
	}
	return n, err
}

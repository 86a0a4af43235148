package api

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"driftwood/client"
	"driftwood/internal/due"
	"driftwood/internal/room"
)

// uploadSilence is how long an upload may send nothing before it loses its place in the node.
const uploadSilence = 30 * time.Second

// upload is a request's body, bounded in size and in how long it may stall.
type upload struct {
	body       io.Reader
	connection *http.ResponseController
	tooLarge   error
}

// Upload returns a request's body, of any size. Reading it fails if the client falls silent.
func Upload(w http.ResponseWriter, r *http.Request) io.Reader {
	due.Met(r.Context())
	return newUpload(w, r, math.MaxInt64, nil)
}

// TakeRoomForBody is for a call that parses up to limit bytes of its request's body in memory. It reads them ahead.
func TakeRoomForBody(r *http.Request, limit int64) error {
	const growth = 64 // of the tersest JSON or XML, when it is parsed
	if r.ContentLength >= 0 {
		limit = min(limit, r.ContentLength)
	}
	if err := room.Take(r.Context(), limit); err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(r.Body, limit+1))
	if err != nil {
		return Errorf(client.ErrRetryLater, "the request broke off, so send it again: %w", err)
	}
	r.Body = io.NopCloser(bytes.NewReader(text))
	return room.Take(r.Context(), growth*int64(len(text)))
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
	case errors.Is(err, os.ErrDeadlineExceeded): // which says nothing against the body
		err = Errorf(client.ErrRetryLater, "the upload fell silent, so send it again: %w", err)
	default:
		err = Errorf(client.ErrInvalid, "the upload broke off, so send it again: %w", err)
	}
	return n, err
}

// dropTrailers keeps what follows a chunked body out of memory, where net/http would hold it until the answer has been taken.
// It reads no more of a body, before the answer, on a connection that is to be closed.
func dropTrailers(w http.ResponseWriter, r *http.Request) io.ReadCloser {
	if r.ContentLength >= 0 {
		return r.Body
	}
	w.Header().Set("Connection", "close")
	return untrailed{r.Body, r}
}

type untrailed struct {
	io.ReadCloser
	request *http.Request
}

func (b untrailed) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.request.Trailer = nil
	}
	return n, err
}

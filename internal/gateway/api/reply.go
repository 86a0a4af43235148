package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
)

// retryAfterSeconds is about one gossip round: the soonest that a node's view can have improved.
const retryAfterSeconds = "1"

// TokenPrompt is the WWW-Authenticate of a 401.
const TokenPrompt = `Basic realm="Driftwood: any name, and the node's token as the password"`

// Errorf returns an error of one of package client's kinds, whose text is the message alone.
func Errorf(kind error, format string, args ...any) error {
	return &kindError{kind: kind, error: fmt.Errorf(format, args...)}
}

type kindError struct {
	error
	kind error
}

func (e *kindError) Unwrap() []error { return []error{e.kind, e.error} }

// WriteError refuses a request with the status of err's kind, and its text as JSON.
func WriteError(w http.ResponseWriter, err error) {
	if errors.Is(err, ErrUnconfirmed) {
		w.Header().Set(client.ConfirmedHeader, "false")
	}
	refuse(w, client.Error{
		Status: client.StatusOf(err), Message: err.Error(),
		Gap: client.GapOf(err), Lost: errors.Is(err, client.ErrLost), Freed: errors.Is(err, client.ErrFreed),
	})
}

// A wording is how the clients of one gateway read a refusal.
type wording struct {
	prefix string
	write  func(http.ResponseWriter, error)
}

// WordRefusals has the server's own refusals, such as the guard's, written in another form for the paths with a prefix.
func (s *Server) WordRefusals(prefix string, write func(http.ResponseWriter, error)) {
	s.wordings = append(s.wordings, wording{prefix, write})
}

func (s *Server) turnAway(w http.ResponseWriter, r *http.Request, err error) {
	for _, wording := range s.wordings {
		if strings.HasPrefix(r.URL.Path, wording.prefix) {
			wording.write(w, err)
			return
		}
	}
	WriteError(w, err)
}

func writeRefusal(w http.ResponseWriter, status int, message string) {
	refuse(w, client.Error{Status: status, Message: message})
}

func refuse(w http.ResponseWriter, refusal client.Error) {
	switch {
	case refusal.Status == http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", retryAfterSeconds)
	case refusal.Status == http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", TokenPrompt)
	}
	_ = WriteJSON(w, refusal.Status, refusal) // a string always encodes
}

// WriteJSON answers with value. If it returns an error, it has written nothing.
func WriteJSON(w http.ResponseWriter, status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	BeginJSON(w, status)
	_, _ = w.Write(append(body, '\n')) // a client that has left needs no answer
	return nil
}

// BeginJSON writes the header of an answer in JSON.
func BeginJSON(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
}

// jsonErrors rewrites the plain-text refusals that net/http makes by itself, such as 405 and 416.
type jsonErrors struct {
	http.ResponseWriter
	advice  string
	refused bool
}

func (w *jsonErrors) WriteHeader(status int) {
	if w.refused = status >= http.StatusBadRequest; w.refused {
		writeRefusal(w.ResponseWriter, status, http.StatusText(status)+": "+w.advice)
	} else {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *jsonErrors) Write(p []byte) (int, error) {
	if w.refused {
		return len(p), nil
	}
	return w.ResponseWriter.Write(p)
}

// Buffered is a body that may be in memory.
type Buffered interface {
	// Next is Read without the copy. Its bytes are valid until the body is closed. If it has none, Read may.
	Next(most int64) []byte
}

// ReadFrom sends a body from where it lies in memory, or else through a pooled buffer.
func (w *jsonErrors) ReadFrom(body io.Reader) (int64, error) {
	sent, err := sendBuffered(w.ResponseWriter, body)
	if err != nil {
		return sent, err
	}
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	copied, err := io.CopyBuffer(struct{ io.Writer }{w.ResponseWriter}, body, buffer[:])
	return sent + copied, err
}

// sendBuffered takes a part of a body, as http.ServeContent passes it.
func sendBuffered(w io.Writer, r io.Reader) (sent int64, err error) {
	part, isPart := r.(*io.LimitedReader)
	if !isPart {
		return 0, nil
	}
	body, isBuffered := part.R.(Buffered)
	for isBuffered && part.N > 0 && err == nil {
		bytes := body.Next(part.N)
		if len(bytes) == 0 {
			break
		}
		var n int
		n, err = w.Write(bytes)
		sent, part.N = sent+int64(n), part.N-int64(len(bytes))
	}
	return sent, err
}

// A copyBuffer holds whole blocks of a body, and takes a quarter of io.Copy's system calls.
type copyBuffer [2 * blob.BlockSize]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// ErrUnconfirmed marks a refusal that rests on an edition which may not be the newest.
var ErrUnconfirmed = errors.New("this node cannot tell whether that has changed")

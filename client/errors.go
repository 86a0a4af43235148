package client

import (
	"errors"
	"net/http"
	"time"
)

// The kinds of failure that callers act on. Test for them with errors.Is.
var (
	// ErrNotFound is certain: no such blob was ever acknowledged.
	ErrNotFound = errors.New("not found")
	// ErrRetryLater means that the node cannot tell, or cannot reach enough others, just now.
	ErrRetryLater = errors.New("retry later")
	// ErrTooLarge means that a blob is over 64 MiB, or a note over its limit.
	ErrTooLarge = errors.New("too large")
	// ErrInvalid means that the request is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrWrongHash means that bytes are not the ones that their key names.
	ErrWrongHash = errors.New("the bytes do not match the key")
	// ErrUnauthorized means that the API's token is missing or wrong.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrForbidden means that the node's credential does not allow this.
	ErrForbidden = errors.New("forbidden")
	// ErrGone means that the authority has taken the blob down.
	ErrGone = errors.New("taken down")
	// ErrConflict means that a course's name is another publisher's, or that two publishers claim it.
	ErrConflict = errors.New("the name is taken")
	// ErrMalformed means that a manifest breaks its format. Asking again will not help.
	ErrMalformed = errors.New("malformed manifest")
	// ErrUnreachable means that no node answered at the API's address.
	ErrUnreachable = errors.New("no node answers")
)

// statuses is the one table between kinds and HTTP, for both ends. Of two kinds with one status, a
// client sees the first.
var statuses = []struct {
	kind   error
	status int
}{
	{ErrNotFound, http.StatusNotFound},
	{ErrRetryLater, http.StatusServiceUnavailable},
	{ErrTooLarge, http.StatusRequestEntityTooLarge},
	{ErrInvalid, http.StatusBadRequest},
	{ErrWrongHash, http.StatusBadRequest},
	{ErrForbidden, http.StatusForbidden},
	{ErrUnauthorized, http.StatusUnauthorized},
	{ErrGone, http.StatusGone},
	{ErrConflict, http.StatusConflict},
	{ErrMalformed, http.StatusUnprocessableEntity},
}

// StatusOf is the HTTP status that reports err. An error of no known kind is a doubt, and so a 503.
func StatusOf(err error) int {
	for _, row := range statuses {
		if errors.Is(err, row.kind) {
			return row.status
		}
	}
	return http.StatusServiceUnavailable
}

// Error is a node's refusal, and the JSON body of one.
type Error struct {
	Message    string        `json:"error"` // what happened and what to do
	Status     int           `json:"-"`
	RetryAfter time.Duration `json:"-"`
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the refusal's kind, or nil if its status has none.
func (e *Error) Unwrap() error {
	for _, row := range statuses {
		if row.status == e.Status {
			return row.kind
		}
	}
	return nil
}

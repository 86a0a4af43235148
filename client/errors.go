package client

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// The kinds of failure that callers act on. Test for them with errors.Is.
var (
	// ErrNotFound is certain: no such blob was ever acknowledged.
	ErrNotFound = errors.New("not found")
	// ErrRetryLater means that the node cannot tell, or cannot reach enough others, just now.
	ErrRetryLater = errors.New("retry later")
	// ErrGap is an ErrRetryLater that waiting does not end: nobody in reach knows the key, and its absence can
	// no longer be proved. It is one of the next two.
	ErrGap error = &lastingError{"the key lies in a gap", ErrRetryLater}
	// ErrGapAfterWriteOff lasts for ever.
	ErrGapAfterWriteOff error = &lastingError{"the key lies in a gap that a write-off has left", ErrGap}
	// ErrGapAfterReboots lasts until the operator vouches that no disk was restored.
	ErrGapAfterReboots error = &lastingError{"the key lies in a gap that lasts until `driftwood authority vouch`", ErrGap}
	// ErrLost is an ErrRetryLater for a blob whose known holders all say that they no longer have it, or were written off. Putting it again mends it.
	ErrLost = fmt.Errorf("%w: the blob is lost", ErrRetryLater)
	// ErrFreed is an ErrRetryLater that waiting does not end: all who wanted the blob have retired it, and its copies were deleted.
	// It is no ErrGone, since anybody may put the blob again.
	ErrFreed error = &lastingError{"it was retired, and its space has been freed", ErrRetryLater}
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
	// ErrPrecondition means that a condition of the request, such as If-Match, does not hold.
	ErrPrecondition = errors.New("the condition does not hold")
	// ErrNeedsCondition means that a request by a course's name must say which edition's file it means.
	ErrNeedsCondition = errors.New("say which edition")
	// ErrMalformed means that a manifest breaks its format. Asking again will not help.
	ErrMalformed = errors.New("malformed manifest")
	// ErrNoRoom means that the node's disk cannot take a course that it is to follow.
	ErrNoRoom = errors.New("this machine's disk takes no more")
	// ErrUnreachable means that no node answered at the API's address.
	ErrUnreachable = errors.New("no node answers")
)

type lastingError struct {
	text string
	kind error
}

func (e *lastingError) Error() string { return e.text }
func (e *lastingError) Unwrap() error { return e.kind }

// MayPass reports whether asking again may help.
func MayPass(err error) bool {
	return errors.Is(err, ErrRetryLater) && !errors.Is(err, ErrGap) && !errors.Is(err, ErrFreed)
}

// Gap is the kind of a gap, as JSON has it. It is empty where there is none.
type Gap string

// The kinds of gap.
const (
	GapAfterWriteOff Gap = "write-off"
	GapAfterRestart  Gap = "restart"
)

// GapOf is the kind of gap that err reports.
func GapOf(err error) Gap {
	switch {
	case errors.Is(err, ErrGapAfterWriteOff):
		return GapAfterWriteOff
	case errors.Is(err, ErrGapAfterReboots):
		return GapAfterRestart
	}
	return ""
}

// Err is the error of that kind, or nil.
func (g Gap) Err() error {
	switch g {
	case GapAfterWriteOff:
		return ErrGapAfterWriteOff
	case GapAfterRestart:
		return ErrGapAfterReboots
	}
	return nil
}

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
	{ErrPrecondition, http.StatusPreconditionFailed},
	{ErrNeedsCondition, http.StatusPreconditionRequired},
	{ErrMalformed, http.StatusUnprocessableEntity},
	{ErrNoRoom, http.StatusInsufficientStorage},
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
	Gap        Gap           `json:"gap,omitempty"`
	Lost       bool          `json:"lost,omitempty"`
	Freed      bool          `json:"freed,omitempty"`
	Status     int           `json:"-"`
	RetryAfter time.Duration `json:"-"`
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the refusal's kind, or nil if its status has none.
func (e *Error) Unwrap() error {
	if gap := e.Gap.Err(); gap != nil && e.Status == http.StatusServiceUnavailable {
		return gap
	}
	if e.Freed && e.Status == http.StatusServiceUnavailable {
		return ErrFreed
	}
	if e.Lost && e.Status == http.StatusServiceUnavailable {
		return ErrLost
	}
	for _, row := range statuses {
		if row.status == e.Status {
			return row.kind
		}
	}
	return nil
}

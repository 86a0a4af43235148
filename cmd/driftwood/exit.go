package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/time/rate"

	"driftwood/client"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
)

// Scripts rely on these exit codes, which docs/reference/commands.md lists.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitRetryLater  = 4
	exitRefused     = 5
	exitUnreachable = 6
	exitInterrupted = 130 // as shells report Ctrl-C
)

// usageError is a command line that makes no sense.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func exitCodeOf(err error) int {
	switch {
	case errors.As(err, &usageError{}), errors.Is(err, client.ErrInvalid):
		return exitUsage
	case errors.Is(err, client.ErrNotFound):
		return exitNotFound
	case errors.Is(err, client.ErrFreed):
		return exitRefused
	case errors.Is(err, client.ErrRetryLater):
		return exitRetryLater
	case errors.As(err, new(authority.Refusal)), errors.As(err, new(signin.Refusal)), errors.Is(err, client.ErrForbidden), errors.Is(err, client.ErrUnauthorized),
		errors.Is(err, client.ErrTooLarge), errors.Is(err, client.ErrGone), errors.Is(err, client.ErrConflict), errors.Is(err, errUnsafe):
		return exitRefused
	case errors.Is(err, client.ErrUnreachable):
		return exitUnreachable
	}
	return exitFailed
}

// explain makes one line of err, and adds what to do where only the command line can know that.
func explain(err error) string {
	line := strings.ReplaceAll(err.Error(), "\n", "; ")
	if bad, ok := errors.AsType[*kong.ParseError](err); ok {
		command := "driftwood"
		if bad.Context != nil && bad.Context.Selected() != nil {
			command = bad.Context.Selected().FullPath()
		}
		return strings.ReplaceAll(fmt.Sprintf("%s (see `%s --help`)", line, command), "course (courses)", "course") // the parser adds the alias, which no shell would take
	}
	if errors.Is(err, client.ErrUnreachable) {
		return line + " (start one with `driftwood dev` or `driftwood node`, or name another with --api)"
	}
	return line
}

// explainingWaits has a command say why it is held up, once a minute.
func explainingWaits(ctx context.Context) context.Context {
	seldom := rate.Sometimes{Interval: time.Minute}
	return client.WithWaitNotice(ctx, func(refusal error) {
		seldom.Do(func() { fmt.Fprintln(os.Stderr, "driftwood: still trying:", explain(refusal)) })
	})
}

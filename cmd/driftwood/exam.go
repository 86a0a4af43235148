package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"driftwood/client"
)

type courseOpenCommand struct {
	restrictedCourse
	At moment `placeholder:"TIME" help:"Wait until then, such as 09:00 or '2027-06-14 09:00' in this machine's zone. The command must keep running."`
}

func (courseOpenCommand) Help() string {
	return `It publishes the keys of a sealed edition to its readers, and sends no files. No reader's clock can do that.
With --at it waits until both this machine's clock and those of the other machines say that the time has come. It then tries until it succeeds, also if the node restarts.

Examples:

	driftwood course open exam
	driftwood course open exam --at 09:00`
}

func (c courseOpenCommand) Run(ctx context.Context) error {
	at, to := time.Time(c.At), client.Restriction{Sealed: new(false), SameFiles: true}
	if at.IsZero() {
		return c.reissue(ctx, c.Name, to)
	}
	if err := c.rehearse(ctx, to); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "It opens on %s, in %v. Keep this machine awake and online until then.\n", at.Local().Format("Monday 2006-01-02 15:04:05 MST"), time.Until(at).Round(time.Second))
	to.NotBefore = at.Unix()
	seldom := rate.Sometimes{Interval: time.Minute}
	for next := at; ; next = time.Now().Add(time.Second) {
		if err := c.await(ctx, next); err != nil {
			return err
		}
		err := c.reissue(ctx, c.Name, to)
		if !mayYetOpen(err) {
			return err
		}
		seldom.Do(func() {
			fmt.Fprintln(os.Stderr, "driftwood: it is not open yet, and this command goes on trying:", err)
		})
	}
}

// rehearse changes nothing. What would fail at the hour must fail now.
func (c courseOpenCommand) rehearse(ctx context.Context, to client.Restriction) error {
	if _, err := c.class(ctx); err != nil {
		return err
	}
	if _, err := c.client().PrepareRestriction(ctx, c.Name, to); !mayYetOpen(err) {
		return unlessOlderNode(err)
	}
	return nil
}

// mayYetOpen reports whether a timed opening goes on past --retry, since nobody may be there to repeat it.
// The node may be restarting or cut off, or the other machines' clocks behind this one's.
func mayYetOpen(err error) bool {
	return client.MayPass(err) && !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrUnreachable) || errors.Is(err, errOvertaken)
}

// await goes by the wall clock, since a timer does not count the time that a laptop sleeps. The node checks that clock against its peers'.
func (c courseOpenCommand) await(ctx context.Context, at time.Time) error {
	for time.Until(at) > 0 {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: it is still sealed", context.Cause(ctx))
		case <-time.After(min(time.Until(at), time.Second)):
		}
	}
	return nil
}

// A moment is a time on the command line.
type moment time.Time

func (m *moment) UnmarshalText(text []byte) error {
	at, err := parseMoment(string(text), time.Now())
	*m = moment(at)
	return err
}

// parseMoment takes a time of day for the next such. It refuses a date that has passed, since a slip in the year would open an exam at once.
func parseMoment(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if clock, err := time.Parse(layout, text); err == nil {
			at := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, now.Location())
			if at.Before(now) {
				at = at.AddDate(0, 0, 1)
			}
			return at, nil
		}
	}
	for _, layout := range []string{"2006-01-02 15:04", "2006-01-02T15:04", time.DateTime, "2006-01-02T15:04:05", time.RFC3339} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil && at.Before(now) {
			return at, fmt.Errorf("%s has passed: to open it now, leave --at out", text)
		} else if err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is no time: write it as 09:00, '2027-06-14 09:00' or 2027-06-14T09:00:00+02:00", text)
}

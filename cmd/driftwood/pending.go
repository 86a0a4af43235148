package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"driftwood/client"
)

// Whoever has a lecturer's credential can give up her courses. So several commands say what is about to go.

const (
	ifNotMeant   = "If a retirement was not meant, the network's operator can stop it."
	minuteLayout = "2006-01-02 15:04"
)

// inWords rounds down, so that nobody counts on time that is not there.
func inWords(seconds int64) string {
	const minute, hour, day = 60, 60 * 60, 24 * 60 * 60
	switch {
	case seconds >= 2*day:
		return english.Plural(int(seconds/day), "day", "")
	case seconds >= 2*hour:
		return english.Plural(int(seconds/hour), "hour", "")
	case seconds >= 2*minute:
		return english.Plural(int(seconds/minute), "minute", "")
	}
	return english.Plural(int(seconds), "second", "")
}

// fateWhileOff says what becomes of retired files. No node can tell whether every lab is upgraded.
func fateWhileOff(pending client.Pending) string {
	if pending.OldWaitSeconds == 0 {
		return "stay while freeing is off"
	}
	return fmt.Sprintf("are deleted after %s by any lab machine that is not upgraded, unless the operator runs `driftwood authority free-after DIR never`", inWords(pending.OldWaitSeconds))
}

// printPending leaves out those whose wait is over, and reports whether any are left.
func printPending(out io.Writer, pending client.Pending) (isAny bool) {
	for _, r := range pending.Retirements {
		what := "its owner retired editions"
		if r.ByOperator {
			what = "the operator retired all of it"
		}
		fate := fmt.Sprintf("are deleted in %s (%s at the earliest)", inWords(r.LeftSeconds), time.Now().Add(time.Duration(r.LeftSeconds)*time.Second).Format(minuteLayout))
		if pending.WaitSeconds == 0 {
			fate = fateWhileOff(pending)
		} else if r.LeftSeconds == 0 {
			continue
		}
		name := r.Name
		if id, isMember := strings.CutPrefix(name, "@"); isMember {
			name = "What " + id + " has stored"
		}
		fmt.Fprintf(out, "%s: %s on %s. Those files %s.\n", name, what, r.Signed.Local().Format(minuteLayout), fate)
		isAny = true
	}
	return isAny
}

// askPending asks beside a command's own work. Its result waits for the answer, which is nil if the keepers do not tell soon.
func askPending(ctx context.Context, node *client.Client, query client.PendingQuery) (result func() *client.Pending) {
	const patience = 5 * time.Second
	answer := make(chan *client.Pending, 1)
	go func() {
		defer close(answer)
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if pending, err := client.Retry(ctx, patience/2, func() (client.Pending, error) { return node.Pending(ctx, query) }); err == nil {
			answer <- &pending
		}
	}()
	return sync.OnceValue(func() *client.Pending { return <-answer })
}

func remarkOnPending(out io.Writer, pending *client.Pending) {
	if pending == nil {
		fmt.Fprintln(out, "The keepers do not say what is retired.")
	} else if printPending(out, *pending) {
		fmt.Fprintln(out, ifNotMeant)
	}
}

// warnIfFreeingCutOff is warnIfCutOff for the orders that end a key, which void its retirements.
func warnIfFreeingCutOff(ctx context.Context, node *client.Client) {
	if pending := askPending(ctx, node, client.PendingQuery{})(); pending != nil && pending.WaitSeconds > 0 {
		warnIfCutOff(ctx, node)
	}
}

// warnIfCutOff follows an order that may be meant to stop a retirement. Lab machines that it does not reach go on counting, and enough of them can free.
func warnIfCutOff(ctx context.Context, node *client.Client) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	health, err := node.Health(ctx)
	var running, down int64
	for _, campus := range health.Campuses {
		running, down = running+campus.Keepers, down+campus.Down
	}
	if err != nil || down >= running || max(health.Missed, health.Waiting.NotFound) >= 0.5 {
		fmt.Fprintln(os.Stderr, "driftwood: warning: this node may not reach most lab machines, and the order stops no deletion there: repeat the command with --api at one of them, before the wait ends")
	}
}

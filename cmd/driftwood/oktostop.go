package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/verdict"
)

var (
	errUnsafe     = errors.New("it is not safe now")
	errCannotTell = fmt.Errorf("cannot tell whether it is safe: %w", client.ErrRetryLater)
)

type okToStopCommand struct {
	Machines []string `arg:"" optional:"" name:"id" help:"The machines' ids, as \"driftwood status\" shows them."`
	Campus   string   `type:"pasted" once:"" placeholder:"NAME" help:"All the machines of this campus."`
	// ForGood also allows for the loss of their disks; there is no gain to measure. It is off because most machines that stop come back.
	// Turn it on before disks are wiped (journal/decisions/ok-to-stop.md).
	ForGood bool `xor:"waves" help:"Their disks will be wiped too."`
	// Waves plans reboots that need no vouch. It is off because it gives no verdict. Turn it on to plan a patch night (journal/decisions/ok-to-stop.md).
	Waves bool `xor:"waves" help:"Divide all lab machines into waves that can reboot together, and print each on a line, as an argument for this command."`
	apiFlags
	retryFlag
}

func (okToStopCommand) Help() string {
	return `Safe means that every blob keeps a copy on another running machine, and that no vouch will be needed. The machines are asked, so they must still run.
The exit code is 0 if it is safe, 5 if not, and 4 if that cannot be told. The answer is for this moment, and reserves nothing.

With --for-good, those other copies are read first, and all but two of the machines must have been told to drain.
That yes lasts, whatever is put or moved afterwards, until one of the machines restarts or any other loses its disk.

Examples:

	driftwood ok-to-stop --campus north
	driftwood ok-to-stop --for-good 5c1d09e2a7b4f630 e683b47628e9b446
	driftwood ok-to-stop --waves`
}

func (c okToStopCommand) Run(ctx context.Context) error {
	hasIDs, hasCampus := len(c.Machines) > 0, c.Campus != ""
	if hasIDs && hasCampus || c.Waves == (hasIDs || hasCampus) {
		return usageError{errors.New("give either some machines' ids, or --campus, or --waves")}
	}
	if c.Waves {
		return c.planWaves(ctx)
	}
	ids := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(c.Machines, " "), ",", " ")))
	ruling, err := c.ask(ctx, client.Outage{Machines: ids, Campus: c.Campus, ForGood: c.ForGood})
	if err != nil {
		return err
	}
	if hasCampus && ruling.Asked == 0 && ruling.Safety != client.Safe {
		c.nameCampuses(ctx)
	}
	return c.report(ruling)
}

// nameCampuses helps whoever has misspelt one.
func (c okToStopCommand) nameCampuses(ctx context.Context) {
	health, _ := c.client().Health(ctx) // or else there is no hint
	var known []string
	for _, campus := range health.Campuses {
		known = append(known, campus.Name)
	}
	if len(known) > 0 && !slices.Contains(known, c.Campus) {
		fmt.Fprintf(os.Stderr, "driftwood: no campus is called %q: there are %s\n", c.Campus, strings.Join(known, ", "))
	}
}

// askingGap is longer than a full keeper's quota takes to allow one more question. With less, some machine of a campus would always refuse.
const askingGap = 3 * time.Second

// ask waits out a passing doubt.
func (c okToStopCommand) ask(ctx context.Context, outage client.Outage) (client.Ruling, error) {
	var doubt error = &client.Error{Status: http.StatusServiceUnavailable, Message: errCannotTell.Error(), RetryAfter: askingGap}
	ruling, err := client.Retry(ctx, c.Retry, func() (client.Ruling, error) {
		ruling, err := c.client().OkToStop(ctx, outage)
		if verdict.IsReading(ruling) {
			fmt.Fprintln(os.Stderr, "The machines that stay are reading their copies. That takes about a minute for every 10 GiB on one of these.")
		}
		for verdict.IsReading(ruling) {
			ruling, err = c.client().OkToStop(ctx, outage)
		}
		if ruling.Safety == client.Unknown || c.Waves && verdict.IsPassing(ruling) {
			err = doubt
		}
		return ruling, err
	})
	if err == doubt {
		err = nil
	}
	return ruling, err
}

func (c okToStopCommand) report(ruling client.Ruling) error {
	if c.JSON {
		return cmp.Or(printJSON(ruling), errorOf(ruling))
	}
	out := bufio.NewWriter(os.Stdout)
	if ruling.Safety == client.Safe {
		fmt.Fprintln(out, "It is safe now: every blob keeps a copy in reach, and no vouch will be needed.")
	}
	if ruling.Safety == client.Safe && c.ForGood {
		fmt.Fprintln(out, "That lasts until one of these machines restarts, or any other is wiped: wipe these before you ask about more.")
	}
	printFindings(out, ruling.Findings)
	return cmp.Or(out.Flush(), errorOf(ruling))
}

func errorOf(ruling client.Ruling) error {
	switch ruling.Safety {
	case client.Safe:
		return nil
	case client.Unsafe:
		return errUnsafe
	}
	return errCannotTell
}

// listKeepers waits for the labs that may be booting, and tells of those that do not come.
func (c okToStopCommand) listKeepers(ctx context.Context) ([]client.Peer, error) {
	var absent int64
	keepers, err := client.Retry(ctx, c.Retry, func() ([]client.Peer, error) {
		health, unwell := c.client().Health(ctx)
		keepers, err := c.client().Keepers(ctx)
		absent = -int64(len(keepers))
		for _, campus := range health.Campuses {
			absent += campus.Keepers + campus.Down + campus.Closed
		}
		if err = cmp.Or(err, unwell); err == nil && absent > 0 {
			err = errCannotTell
		}
		return keepers, err
	})
	if err == errCannotTell {
		_, err = fmt.Fprintf(os.Stderr, "driftwood: the plan leaves out the lab machines that are down or closed (%d in all): see `driftwood health`\n", absent)
	}
	return keepers, err
}

// settlingTime is how long machines that have just rebooted may take to get their votes back, and to calm down.
const settlingTime = 90 * time.Second

func (c okToStopCommand) planWaves(ctx context.Context) error {
	keepers, err := c.listKeepers(ctx)
	if err != nil {
		return err
	}
	c.Retry = max(c.Retry, settlingTime)
	waves, ruling, err := verdict.Waves(keepers, func(outage client.Outage) (client.Ruling, error) { return c.ask(ctx, outage) })
	switch {
	case err != nil:
		return err
	case ruling.Safety != client.Safe:
		printFindings(os.Stderr, ruling.Findings) // a script reads the standard output as waves
		return errorOf(ruling)
	case c.JSON:
		return printJSON(waves)
	}
	out := bufio.NewWriter(os.Stdout)
	for _, wave := range waves {
		if wave.Whole {
			fmt.Fprintln(out, "--campus="+wave.Campus)
		} else {
			fmt.Fprintln(out, strings.Join(wave.Outage().Machines, ","))
		}
	}
	return out.Flush()
}

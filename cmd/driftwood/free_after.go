package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/tag"
)

const (
	oneDay      = 24 * time.Hour
	longestWait = 3650 * oneDay
)

var errFreeingIsOff = errors.New("freeing is off in this version, since it could delete files that are still wanted: nothing was changed, and retired files keep their space")

type freeAfterCommand struct {
	authorityDir
	Wait     string   `arg:"" placeholder:"WAIT" help:"Only \"never\" works in this version."`
	PassOver []string `hidden:""`
	consentFlag
	apiFlags
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to keep trying any one step (default ${default})."`
}

func (freeAfterCommand) Help() string {
	return `This version deletes no retired file, whatever wait was signed, and so it refuses a wait.
An earlier version obeys a wait that you have signed. Give "never" to stop the machines that still run one.

Examples:

	driftwood authority free-after ./authority never`
}

func (c freeAfterCommand) Validate() error {
	_, err := parseWait(c.Wait)
	return err
}

// parseWait returns zero for "never".
func parseWait(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(text)
	if days, notDays := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); notDays == nil && strings.HasSuffix(text, "d") {
		wait, err = time.Duration(days)*oneDay, nil
	}
	switch {
	case text == "never":
		return 0, nil
	case err != nil || wait < time.Second || wait > longestWait:
		return 0, fmt.Errorf("%.40q is no wait: want from 1s to 3650d, such as 30d, or \"never\"", text)
	}
	return wait.Truncate(time.Second), nil
}

func (c freeAfterCommand) Run(ctx context.Context) error {
	if wait, _ := parseWait(c.Wait); wait > 0 { // Validate has passed it
		return errFreeingIsOff
	}
	o, err := openOperator(ctx, c.Dir, c.apiFlags, c.Retry)
	if err != nil {
		return err
	}
	return o.give(ctx, true, func(number uint32) member.Order { return member.WaitOrder(tag.Wait{Number: number}) })
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/rollcall"
)

// callRoll goes round the ring, and returns the runs of the keepers that answered, even if it fails on the way.
func callRoll(ctx context.Context, node *client.Client) (roll client.Roll, err error) {
	const patience = 30 * time.Second // for views to lose the dead
	for from := uint16(0); ; {
		page, err := client.Retry(ctx, patience, func() (client.Roll, error) { return node.CallRoll(ctx, from) })
		roll.Running, roll.Unvouched = union(roll.Running, page.Running), union(roll.Unvouched, page.Unvouched)
		roll.Present, roll.Replaced = append(roll.Present, page.Present...), append(roll.Replaced, page.Replaced...)
		roll.Failing, roll.Down = union(roll.Failing, page.Failing), union(roll.Down, page.Down)
		roll.Silent, roll.Lacking = append(roll.Silent, page.Silent...), roll.Lacking || page.Lacking
		if err != nil || page.Next <= from {
			roll.Silent = without(roll.Silent, roll.Present, roll.Replaced) // a keeper may answer on another page
			return roll, err
		}
		from = page.Next
	}
}

// everybodyOn returns the keepers that a roll names, in reach or not.
func everybodyOn(roll client.Roll) []string {
	return union(roll.Present, roll.Replaced, roll.Silent, roll.Down)
}

// unlistedOn returns the keepers on a roll that the list of members lacks, as that of a folder which was restored does.
func unlistedOn(roll client.Roll, issuer *authority.Authority) ([]string, error) {
	byCampus, err := issuer.MayStore()
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return without(everybodyOn(roll), idStrings(slices.Concat(slices.Collect(maps.Values(byCampus))...))), err
}

// takeStatements hears those of some machines that answer. It fails only if the node does.
func takeStatements(ctx context.Context, node *client.Client, call *rollcall.Call, ids []ring.ID) error {
	const atOnce = 32
	var hearing sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for _, id := range ids {
		asking.Go(func() (err error) {
			statement, answered := rollcall.Collect(func(from partition.ID) (rollcall.Statement, bool) {
				var reply client.Statement
				reply, err = client.Retry(ctx, rollcall.Patience, func() (client.Statement, error) { return node.Summon(ctx, id.String(), uint16(from)) })
				return rollcall.Parse(id, reply.Page)
			})
			if answered {
				hearing.Lock()
				defer hearing.Unlock()
				call.Hear(statement)
			}
			if errors.Is(err, client.ErrNotFound) { // the node has no such call, so nobody answers through it
				return nil
			}
			return err
		})
	}
	return asking.Wait()
}

// summon orders the guests to call the node, and asks those who are wanted again and again, until none is or the time is up.
func summon(ctx context.Context, issuer *authority.Authority, node *client.Client, call *rollcall.Call, patience time.Duration, wanted func() []ring.ID) error {
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	addr, _ := netip.ParseAddrPort(status.Addr) // or else they must look the node up
	err = signAll(ctx, issuer, node, []member.Order{member.SummonsTo(parseIDs([]string{status.ID})[0], addr)}, time.Now())
	for began, ids := time.Now(), wanted(); err == nil && len(ids) > 0 && time.Since(began) < patience; ids = wanted() {
		if err = pause(ctx, rollcall.AskEvery); err == nil {
			err = takeStatements(ctx, node, call, ids)
		}
	}
	return err
}

// writtenOff returns the write-offs that the authority has signed.
func writtenOff(issuer *authority.Authority) (quorum.WriteOffs, error) {
	gone := quorum.WriteOffs{}
	orders, err := issuer.WriteOffs()
	for _, order := range orders {
		for _, id := range order.Nodes() {
			gone[id] = max(gone[id], order.Issued)
		}
	}
	return gone, err
}

// listOutOfReach says who did not answer a roll call: keepers, and each campus's machines that may store.
// The authority's own list counts too, since restored machines know nothing of those that joined after their backup.
func listOutOfReach(out io.Writer, issuer *authority.Authority, roll client.Roll) error {
	const mostNamed = 24
	storers, err := issuer.MayStore()
	if errors.Is(err, fs.ErrNotExist) { // as in a backup from before the first member
		fmt.Fprintln(out, "Cannot tell which campuses are out of reach:", err)
	} else if err != nil {
		return err
	}
	var lines []string
	for _, campus := range slices.Sorted(maps.Keys(storers)) {
		ids := idStrings(storers[campus])
		switch unheard := without(ids, roll.Present, roll.Replaced); {
		case len(unheard) == len(ids):
			lines = append(lines, fmt.Sprintf("campus %s: no machine answered as a keeper, of %d that may store", campus, len(ids)))
		case len(unheard) > 0:
			lines = append(lines, fmt.Sprintf("campus %s: %d of its %d machines that may store did not answer as keepers, among them %s",
				campus, len(unheard), len(ids), strings.Join(unheard[:min(len(unheard), mostNamed)], " ")))
		}
	}
	if len(roll.Silent) > 0 {
		lines = append(lines, "keepers: "+strings.Join(roll.Silent, " "))
	}
	if len(lines) > 0 {
		fmt.Fprintf(out, "Out of reach:\n  %s\n", strings.Join(lines, "\n  "))
	} else if err == nil {
		fmt.Fprintln(out, "Every machine that may store is in reach.")
	}
	return nil
}

// union is sorted, and has each once.
func union[T uint32 | int64 | string](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// without is sorted too, and never nil.
func without[T uint32 | string](list []T, others ...[]T) []T {
	out := union(others...)
	return slices.DeleteFunc(append([]T{}, union(list)...), func(item T) bool {
		_, found := slices.BinarySearch(out, item)
		return found
	})
}

// Package census lists every course that holds space, for the operator.
package census

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/course/catalogue"
)

// atOnce is how many keepers are asked together.
const atOnce = 16

// A List has each course once, the largest first.
type List struct {
	// A course's bytes are zero if a sample has missed it.
	Courses        []client.CourseUsage `json:"courses"`
	UnchargedBytes int64                `json:"uncharged_bytes"`
	Exact          bool                 `json:"exact"`
	// Silent counts the keepers that did not name their courses.
	Silent int `json:"silent"`
}

// Take completes what UsageByCourse has answered. If that was a sample, or askAll is set, it asks every keeper whose records it holds.
func Take(ctx context.Context, node *client.Client, warrant []byte, usage client.SpaceUsage, askAll bool, patience time.Duration) (List, error) {
	list, bytes := List{Courses: []client.CourseUsage{}, UnchargedBytes: usage.UnchargedBytes, Exact: usage.Exact}, map[string]int64{}
	retired := map[string]int64{}
	for _, publisher := range usage.Publishers {
		for _, u := range publisher.Courses {
			bytes[u.Name] += u.Bytes
			retired[u.Name] += u.RetiredBytes
		}
	}
	var keepers []client.Peer
	var err error
	if askAll || !usage.Exact {
		keepers, err = client.Retry(ctx, patience, func() ([]client.Peer, error) { return node.Keepers(ctx) })
	}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, keeper := range keepers {
		calls.Go(func() error {
			found, err := namesAt(ctx, node, client.NameQuery{Warranted: client.Warranted{Warrant: warrant}, Keeper: keeper.ID, Addr: keeper.Addr}, patience)
			mu.Lock()
			defer mu.Unlock()
			for _, name := range found.Names {
				bytes[name] += 0
			}
			if err != nil {
				list.Silent++
			}
			return ctx.Err()
		})
	}
	err = cmp.Or(err, calls.Wait())
	for name, size := range bytes {
		list.Courses = append(list.Courses, client.CourseUsage{Name: name, Bytes: size, RetiredBytes: retired[name]})
	}
	slices.SortFunc(list.Courses, func(a, b client.CourseUsage) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
	})
	return list, err
}

func namesAt(ctx context.Context, node *client.Client, query client.NameQuery, patience time.Duration) (all client.CourseNames, _ error) {
	const mostPages = 1000 // of a keeper that makes them up
	for range mostPages {
		page, err := client.Retry(ctx, patience, func() (client.CourseNames, error) { return node.CourseNames(ctx, query) })
		all.Names = append(all.Names, page.Names...)
		if query.From = page.Next; page.Next == "" {
			return all, err
		}
	}
	return all, client.ErrTooLarge
}

// Listed returns the courses of the catalogue. Beside an error it returns those that it has.
func Listed(ctx context.Context, node *client.Client) (courses []client.Edition, _ error) {
	for skip := 0; ; skip += catalogue.MaxResults {
		page, err := client.Retry(ctx, time.Minute, func() (client.Courses, error) {
			page, err := node.Catalogue(ctx, skip, catalogue.MaxResults)
			if err == nil && page.Updating {
				err = fmt.Errorf("%w: the node is still fetching the catalogue", client.ErrRetryLater)
			}
			return page, err
		})
		courses = append(courses, page.Courses...)
		switch {
		case len(page.Courses) == catalogue.MaxResults:
		case err == nil && !page.Complete:
			return courses, errors.New("part of the catalogue is out of reach")
		default:
			return courses, err
		}
	}
}

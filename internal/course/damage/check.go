// Package damage tells which files of a course lack copies, and which courses some lost blobs belong to.
package damage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

const (
	// safeCopies are those of an acknowledged put.
	safeCopies = 3
	// atOnce is how many calls are under way.
	atOnce = 16
	// patience gives a blob that cannot be found a second try or two.
	patience = 3 * time.Second
)

// State is how a file is damaged.
type State string

const (
	FewCopies  State = "under three copies"
	OutOfReach State = "out of reach"
	Malformed  State = "malformed"
	Lost       State = "lost"
	// Retired files are whole, but nobody wants them.
	Retired State = "retired"
	// Freed files were retired, and are no loss.
	Freed State = "retired and freed"
	// Erased files were not taken down themselves, but shared a part with one that was.
	Erased State = "part taken down"
)

var leastFirst = []State{"", FewCopies, Retired, OutOfReach, Malformed, Freed, Lost, Erased}

// Report is what a check has found.
type Report struct {
	Blobs int `json:"blobs"`
	// Hashed are those of which three holders have just hashed their copies.
	Hashed int `json:"hashed"`
	// Damaged has the worst state of each path. What is in a folder that cannot be read is not checked.
	Damaged map[string]State `json:"damaged"`

	blobsOf map[string]int // each path
}

// Check asks after the copies of every blob at a path under root. It moves nothing but manifests.
func Check(ctx context.Context, node *client.Client, root blob.Key, path string) (Report, error) {
	store := course.Patient(course.Remote(node), patience)
	library := course.NewLibrary(store)
	top, err := library.Open(ctx, root)
	if err == nil {
		top, err = library.Descend(ctx, top, path)
	}
	if errors.Is(err, client.ErrLost) {
		return Report{Blobs: 1, Damaged: map[string]State{".": Lost}}, nil
	} else if err != nil {
		return Report{}, err
	}
	report, paths := Report{Damaged: map[string]State{}, blobsOf: map[string]int{}}, map[blob.Key][]string{}
	err = library.EachBlob(ctx, top, func(path string, key blob.Key, unread error) {
		paths[key] = append(paths[key], path)
		report.blobsOf[path]++
		report.note(path, stateOf(safeCopies, unread))
	})
	if err != nil {
		return report, err
	}
	report.Blobs = len(paths)
	for batch := range slices.Chunk(slices.SortedFunc(maps.Keys(paths), blob.Key.Compare), client.MaxVerified) {
		safe, err := store.Verify(client.WithTag(ctx, client.NoTag), batch)
		if err != nil && !errors.Is(err, client.ErrRetryLater) { // only a publisher may ask about many at once
			break
		}
		for _, key := range safe {
			delete(paths, key)
		}
	}
	report.Hashed = report.Blobs - len(paths)
	err = report.countCopies(ctx, node, paths)
	return report, err
}

// CheckRecords adds the signed records by which a name leads to an edition. The node may have answered from its memory of them.
func (r *Report) CheckRecords(ctx context.Context, node *client.Client, edition client.Edition) {
	name, _ := names.Parse(edition.FullName()) // the node has written it
	second, _ := ring.ParseID(edition.SharedWith)
	keys, err := client.Retry(ctx, patience, func() ([]blob.Key, error) {
		return names.NewestRecords(ctx, course.Remote(node), name, second, edition.Number)
	})
	r.note("(its signed record)", stateOf(safeCopies, err))
	for _, key := range keys {
		found, err := client.Retry(ctx, patience, func() (client.Placement, error) { return node.Where(ctx, key.String()) })
		if !errors.Is(err, client.ErrGone) && !errors.Is(err, client.ErrNotFound) { // which readers pass over
			r.note(fmt.Sprintf("(the signed record of edition %d)", key.Serial()), stateOf(len(found.Holders), err))
		}
	}
}

func (r *Report) countCopies(ctx context.Context, node *client.Client, paths map[blob.Key][]string) error {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for key, users := range paths {
		calls.Go(func() error {
			found, err := client.Retry(ctx, patience, func() (client.Placement, error) { return node.Where(ctx, key.String()) })
			if errors.Is(err, client.ErrUnreachable) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			copies := len(found.Holders)
			if copies >= safeCopies {
				r.Hashed++
			}
			state := stateOf(copies, err)
			if copies > 0 && found.Retired == copies {
				state = Retired
			}
			for _, path := range users {
				r.note(path, state)
			}
			return nil
		})
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

func (r Report) note(path string, state State) {
	isTakenDown := state == Erased && r.blobsOf[path] == 1 // the whole file, on purpose
	if !isTakenDown && slices.Index(leastFirst, state) > slices.Index(leastFirst, r.Damaged[path]) {
		r.Damaged[path] = state
	}
}

func stateOf(copies int, err error) State {
	switch {
	case errors.Is(err, client.ErrGone):
		return Erased
	case err == nil && copies >= safeCopies:
		return ""
	case errors.Is(err, client.ErrFreed):
		return Freed
	case errors.Is(err, client.ErrLost), errors.Is(err, client.ErrNotFound):
		return Lost
	case errors.Is(err, client.ErrMalformed):
		return Malformed
	case err != nil:
		return OutOfReach
	}
	return FewCopies
}

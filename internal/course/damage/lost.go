package damage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/census"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

// A Loss is a blob with no copy in reach, and the files that need it.
type Loss struct {
	client.Loss
	Uses []Use `json:"uses"`
}

// A Use is a file or a folder of one edition, or a note of the course.
type Use struct {
	Course  string         `json:"course"`
	Edition uint32         `json:"edition"`
	Path    string         `json:"path"`
	Note    names.NoteRole `json:"note,omitempty"`
}

// List has every keeper name the losses among its keys, several stretches of the ring at a time.
func List(ctx context.Context, node *client.Client, warrant []byte, patience time.Duration) ([]Loss, error) {
	const width = ^ring.ID(0)/atOnce + 1
	var stretches [atOnce][]Loss
	walks, ctx := errgroup.WithContext(ctx)
	for i := range stretches {
		first := ring.ID(i) * width
		query := client.LossQuery{Warrant: warrant, First: first.String(), Last: (first + width - 1).String()}
		walks.Go(func() error {
			for query.First != "" {
				page, err := client.Retry(ctx, patience, func() (client.Losses, error) { return node.Lost(ctx, query) })
				if err != nil {
					return err
				}
				for _, loss := range page.Losses {
					stretches[i] = append(stretches[i], Loss{loss, []Use{}})
				}
				query.First = page.Next
			}
			return nil
		})
	}
	err := walks.Wait()
	return slices.Concat(stretches[:]...), err
}

// Attribute fills in the uses, by reading the manifests of every edition of every listed course. The error tells what it could not read.
func Attribute(ctx context.Context, node *client.Client, losses []Loss) error {
	a := attribution{node: node, library: course.NewLibrary(course.Patient(course.Remote(node), patience)), losses: map[string]*Loss{}, notes: map[blob.Label][]blob.Key{}}
	for i := range losses {
		a.losses[losses[i].Key] = &losses[i]
		key, _ := blob.ParseKey(losses[i].Key) // the node has written it
		if key.IsNote() {
			a.notes[key.Label()] = append(a.notes[key.Label()], key)
		}
	}
	courses, err := census.Listed(ctx, node)
	var walks errgroup.Group
	walks.SetLimit(atOnce / 4) // each reads several manifests at once
	for _, newest := range courses {
		walks.Go(func() error { return a.course(ctx, newest) })
	}
	err = errors.Join(err, walks.Wait())
	for i := range losses {
		slices.SortFunc(losses[i].Uses, func(a, b Use) int { return strings.Compare(a.String(), b.String()) })
		losses[i].Uses = slices.Compact(losses[i].Uses)
	}
	return err
}

func (u Use) String() string {
	what := cmp.Or(string(u.Note), strconv.Quote(u.Path))
	if u.Edition == 0 {
		return u.Course + ": " + what
	}
	return fmt.Sprintf("%s, edition %d: %s", u.Course, u.Edition, what)
}

type attribution struct {
	node    *client.Client
	library *course.Library
	mu      sync.Mutex
	losses  map[string]*Loss
	notes   map[blob.Label][]blob.Key // among the losses
}

// note reports whether a blob is one of the lost.
func (a *attribution) note(key string, use Use) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	loss := a.losses[key]
	if loss != nil {
		loss.Uses = append(loss.Uses, use)
	}
	return loss != nil
}

func (a *attribution) notesOf(newest client.Edition) {
	name, _ := names.Parse(newest.FullName()) // the node has written it
	for label, role := range name.Labels() {
		for _, key := range a.notes[label] {
			use := Use{Course: newest.FullName(), Note: role}
			if role == names.Signed {
				use.Edition = key.Serial()
			}
			if key.Author() == name.Publisher || key.Author().String() == newest.SharedWith {
				a.note(key.String(), use)
			}
		}
	}
}

func (a *attribution) course(ctx context.Context, newest client.Edition) error {
	a.notesOf(newest)
	all, unread := a.node.Editions(ctx, newest.FullName())
	for _, edition := range all.Editions {
		visit := func(path string, key blob.Key, err error) {
			isLost := a.note(key.String(), Use{Course: edition.FullName(), Edition: edition.Number, Path: path})
			if err != nil && !isLost {
				unread = err
			}
		}
		key, _ := blob.ParseKey(edition.Key) // or else it is not found
		root, err := a.library.Root(ctx, key)
		if err == nil {
			err = a.library.EachBlob(ctx, root, visit)
		}
		visit(".", key, err)
		if err == nil && len(a.notes) > 0 { // EachBlob has told of whatever cannot be read
			_ = a.library.WalkAround(ctx, root, func(string) {}, func(path string, file manifest.Entry) error {
				for _, hint := range a.notes[course.HintLabel(file)] {
					visit(path, hint, nil)
				}
				return nil
			})
		}
	}
	if unread != nil && !errors.Is(unread, client.ErrGone) {
		return fmt.Errorf("%s cannot be read whole: %w", newest.FullName(), unread)
	}
	return nil
}

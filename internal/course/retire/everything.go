package retire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/tag"
)

// coursesAtOnce hides the round trips of small courses. A large one fills the node's turns by itself.
const coursesAtOnce = 4

// KeepCourses tags the editions that stand, of courses that anybody owns, and returns why it could not for some.
//
// It comes before anything is freed. A program without tags may have named files for one course that only another has tagged.
func KeepCourses(ctx context.Context, node *client.Client, fullNames []string, patience time.Duration) (failures map[string]error) {
	library, failures := course.NewLibrary(course.Patient(course.Remote(node), patience)), map[string]error{}
	var mu sync.Mutex
	var walks errgroup.Group
	walks.SetLimit(coursesAtOnce)
	for _, name := range fullNames {
		walks.Go(func() error {
			if err := keepCourse(ctx, node, library, name, patience); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[name] = err
			}
			return nil
		})
	}
	_ = walks.Wait() // none fails
	return failures
}

func keepCourse(ctx context.Context, node *client.Client, library *course.Library, fullName string, patience time.Duration) error {
	name, err := names.Parse(fullName)
	if err != nil {
		return err
	}
	list, doubt := client.Retry(ctx, patience, func() (client.Editions, error) {
		list, err := node.Editions(ctx, fullName)
		if err == nil && !list.Complete {
			err = fmt.Errorf("%w: not all its editions can be listed", client.ErrRetryLater)
		}
		return list, err
	})
	if errors.Is(doubt, client.ErrGone) || errors.Is(doubt, client.ErrNotFound) {
		return nil
	} else if len(list.Editions) == 0 {
		return doubt
	}
	var editions []names.Edition
	for _, e := range list.Editions {
		key, _ := blob.ParseKey(e.Key) // the node has written it
		editions = append(editions, names.Edition{Name: name, Number: e.Number, Key: key})
	}
	claim := tag.Claim{Course: name.Course(), Stamp: tag.After(editions[0].Number)}
	return errors.Join(doubt, Keep(ctx, library.Tagging(claim, course.AsItIs), editions))
}

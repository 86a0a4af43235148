package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/course/names"
)

// followPoll keeps a progress bar moving. The node answers from memory.
const followPoll = 100 * time.Millisecond

// followedRef is the argument that names a course, or a part of one.
type followedRef struct {
	Ref string `arg:"" type:"pasted" placeholder:"KEY-OR-NAME[/PATH]" help:"A course's name or a key, and perhaps a file or folder in it."`
}

func (f followedRef) ref() (string, error) {
	switch ref, err := names.ParseRef(f.Ref); {
	case err != nil:
		return "", err
	case ref.Edition != "":
		return "", usageError{fmt.Errorf("that link is pinned to one edition: give %s for the newest, or that edition's key from `driftwood course editions %[1]s`", ref.Top)}
	case ref.Path != "" && !ref.IsLink: // a link is to whatever the browser was showing, and stands for its course
		return ref.Top + "/" + ref.Path, nil
	default:
		return ref.Top, nil
	}
}

type followCommand struct {
	followedRef
	courseFlags
}

func (followCommand) Help() string {
	return `It returns once the course is whole on this machine. The node then fetches each new edition by itself,
and goes on if this command is interrupted. Run it again before a journey: it fetches the newest
edition, and checks every byte. With a path it keeps only that file or folder, and any others
that you have followed.

Examples:

	driftwood follow algebra-2027
	driftwood follow physics/week-3
	driftwood following
	driftwood unfollow algebra-2027`
}

func (c followCommand) Run(ctx context.Context) error {
	ref, err := c.ref()
	if err != nil {
		return err
	}
	node := c.client()
	course, err := client.Retry(ctx, c.Retry, func() (client.Follow, error) { return node.Follow(ctx, ref) })
	if err == nil {
		course, err = c.awaitWhole(ctx, node, course)
	}
	if err != nil {
		return err
	}
	if !course.Confirmed {
		top, _, _ := strings.Cut(ref, "/")
		remarkOnDoubt(course.Whole.Number, top)
	}
	return printFollow(course, c.JSON)
}

func (c followCommand) awaitWhole(ctx context.Context, node *client.Client, course client.Follow) (_ client.Follow, err error) {
	bar := newProgressBar("Fetching")
	defer bar.End()
	var shown client.Follow
	for advanced := time.Now(); !course.IsHere(); {
		if course.Size != shown.Size || course.Have < shown.Have {
			bar.Begin(course.Size)
			bar.Advance(course.Have, true)
		} else if course.Have > shown.Have {
			bar.Advance(course.Have-shown.Have, false)
			advanced = time.Now()
		}
		shown = course
		mayPass := client.MayPass(course.Err()) && time.Since(advanced) < c.Retry
		if course.Err() != nil && !mayPass {
			return course, fmt.Errorf("%w (the node goes on trying until `driftwood unfollow %s`)", course.Err(), course.Ref)
		}
		time.Sleep(followPoll)
		if course, err = node.Following(ctx, course.Ref); err != nil {
			return course, err
		}
	}
	return course, nil
}

type followingCommand struct{ apiFlags }

func (followingCommand) Help() string {
	return `With --json, each course is an object on a line of its own.

Examples:

	driftwood following`
}

func (c followingCommand) Run(ctx context.Context) error {
	courses, err := c.client().Follows(ctx)
	if err == nil && len(courses) == 0 && !c.JSON {
		fmt.Fprintln(os.Stderr, "This node follows no course. `driftwood follow NAME` keeps one on this machine.")
	}
	for _, course := range courses {
		err = errors.Join(err, printFollow(course, c.JSON))
	}
	return err
}

type unfollowCommand struct {
	followedRef
	apiFlags
}

func (unfollowCommand) Help() string {
	return `The course stays on the network. This needs no other machine.

Examples:

	driftwood unfollow algebra-2027`
}

func (c unfollowCommand) Run(ctx context.Context) error {
	ref, err := c.ref()
	if err != nil {
		return err
	}
	course, err := c.client().Unfollow(ctx, ref)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(course)
	}
	if _, path, isPart := strings.Cut(ref, "/"); isPart {
		_, err = fmt.Printf("Stopped following %s/%s.\n", course.Ref, path)
		return err
	}
	_, err = fmt.Printf("Stopped following %s, which frees %s.\n", course.Ref, humanize.Bytes(uint64(course.Disk)))
	return err
}

func describePaths(course client.Follow) (facts []string) {
	if len(course.Paths) > 0 {
		facts = append(facts, "only "+strings.Join(course.Paths, " and "))
	}
	if len(course.Absent) > 0 {
		facts = append(facts, "but this edition has no "+strings.Join(course.Absent, " or "))
	}
	return facts
}

func printFollow(course client.Follow, asJSON bool) error {
	if asJSON {
		return printJSON(course)
	}
	facts := []string{string(course.State)}
	if !course.IsHere() && course.Size > 0 {
		facts[0] += " at " + describeProgress(course.Have, course.Size, 0)
	}
	switch whole := course.Whole; {
	case whole == nil || whole.Number == 0:
	case course.Coming == nil:
		facts = append(facts, fmt.Sprint("edition ", whole.Number))
	default:
		facts = append(facts, fmt.Sprintf("edition %d; edition %d is whole as %s", course.Coming.Number, whole.Number, whole.Key))
	}
	if !course.Confirmed && course.IsHere() {
		facts = append(facts, "unconfirmed")
	}
	facts = append(facts, humanize.Bytes(uint64(course.Disk))+" on disk")
	facts = append(facts, describePaths(course)...)
	if course.TakenDown > 0 {
		facts = append(facts, fmt.Sprint(course.TakenDown, " taken down and left out"))
	}
	if course.Problem != "" {
		facts = append(facts, explain(course.Err()))
	}
	switch title, _, _ := strings.Cut(course.Ref, "@"); {
	case course.Successor != "":
		facts = append(facts, fmt.Sprintf("but %s now opens another owner's course: keep that with `driftwood follow %s`", title, course.Successor))
	case course.State == client.FollowDisplaced:
		facts = append(facts, fmt.Sprintf("but it no longer opens as %s, since the operator has freed that name", title))
	}
	_, err := fmt.Printf("%s  %s\n", course.Ref, strings.Join(facts, ", "))
	return err
}

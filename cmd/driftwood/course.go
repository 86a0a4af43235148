package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/course/names"
)

type courseCommand struct {
	List      courseListCommand      `cmd:"" default:"withargs" help:"List the courses that this node may publish."`
	Editions  courseEditionsCommand  `cmd:"" help:"List a course's editions."`
	Describe  courseDescribeCommand  `cmd:"" help:"Change a course's title, lecturer or description, or its place in the catalogue."`
	Revert    courseRevertCommand    `cmd:"" help:"Go back to the files of an earlier edition."`
	Withdraw  courseWithdrawCommand  `cmd:"" help:"Have nothing list or open an edition, or a whole course, by name."`
	Retire    courseRetireCommand    `cmd:"" help:"Withdraw editions, and give up their files."`
	Readers   courseReadersCommand   `cmd:"" help:"List or replace the readers of a restricted course."`
	Open      courseOpenCommand      `cmd:"" help:"Open a sealed course to its readers."`
	Code      courseCodeCommand      `cmd:"" help:"Print the code that opens a restricted course for anybody."`
	ReaderKey courseReaderKeyCommand `cmd:"" help:"Print what a lecturer can list to let this machine read a restricted course."`
	Share     courseShareCommand     `cmd:"" help:"Let a second member publish a course."`
	Unshare   courseUnshareCommand   `cmd:"" help:"Leave a course to its owner alone again."`
}

func (courseCommand) Help() string {
	return `Each change makes a new edition, and sends no files.

Examples:

	driftwood course list
	driftwood course editions algebra-2027
	driftwood course describe algebra-2027 --title "Linear Algebra"
	driftwood course revert algebra-2027 3
	driftwood course withdraw algebra-2027 --edition 4
	driftwood course retire algebra-2027 --before 3
	driftwood course share algebra-2027 5c1d09e2a7b4f630`
}

// aboutFlags describe a course. One that is not given stays as it was.
type aboutFlags struct {
	Title       *string `placeholder:"TEXT" help:"The course's title, in up to 100 characters."`
	Lecturer    *string `placeholder:"TEXT" help:"Who teaches it, in up to 80."`
	Description *string `placeholder:"TEXT" help:"What it is about, in up to 300."`
	// Unlisted leaves a course to those who know its name; there is no gain to measure. It is off because students could not find the course.
	// Turn it on for a draft (journal/decisions/catalogue.md).
	Unlisted *bool `negatable:"listed" help:"Keep the course out of the catalogue, or put it back."`
}

func (f aboutFlags) revision() client.Revision {
	return client.Revision{Title: f.Title, Lecturer: f.Lecturer, Description: f.Description, Unlisted: f.Unlisted}
}

func (f aboutFlags) checkAbout() error {
	none := new("")
	_, err := names.About{Title: *cmp.Or(f.Title, none), Lecturer: *cmp.Or(f.Lecturer, none), Description: *cmp.Or(f.Description, none)}.Tidy()
	return err
}

func remarkOnCatalogue(e client.Edition) {
	if e.CataloguePending {
		fmt.Fprintln(os.Stderr, "Searches do not show this yet. The node goes on telling the catalogue, so leave it running for a minute.")
	}
}

// namedCourse is embedded by the commands for one course.
type namedCourse struct {
	Name string `arg:"" type:"pasted" name:"course" help:"The course's name."`
	apiFlags
	retryFlag
}

// AfterApply refuses what is no name, since it would become part of a call's path.
func (c namedCourse) AfterApply() error {
	_, err := names.Parse(c.Name)
	return err
}

// change makes an edition, and says what has come of it.
func (c namedCourse) change(ctx context.Context, done string, call func(*client.Client) (client.Edition, error)) error {
	node := c.client()
	edition, err := client.Retry(ctx, c.Retry, func() (client.Edition, error) { return call(node) })
	if err != nil {
		return err
	}
	remarkOnCatalogue(edition)
	if c.JSON {
		return printJSON(edition)
	}
	if !edition.Withdrawn {
		done += fmt.Sprintf(" %s is now at edition %d.", edition.FullName(), edition.Number)
	}
	if !edition.Withdrawn && edition.Sealed {
		done += " It is sealed."
	}
	_, err = fmt.Println(done)
	return err
}

type courseListCommand struct{ apiFlags }

func (c courseListCommand) Run(ctx context.Context) error {
	own, err := c.client().OwnCourses(ctx)
	switch {
	case err != nil:
		return err
	case !own.Complete:
		fmt.Fprintln(os.Stderr, "driftwood: too few machines answer, so these are only the courses that this node remembers")
	case len(own.Courses) == 0:
		fmt.Fprintln(os.Stderr, "You have published no course. One that is shared with you shows here once you have opened it.")
	}
	if c.JSON {
		return printJSON(own)
	}
	return printCourses(own.Courses, stateOf)
}

func stateOf(e client.Edition) string {
	if e.Withdrawn {
		return "withdrawn"
	}
	state := fmt.Sprint("edition ", e.Number)
	if e.Unlisted {
		state += ", unlisted"
	}
	if e.SharedWith != "" {
		state += ", shared with " + e.SharedWith
	}
	return state
}

type courseEditionsCommand struct {
	namedCourse
	// Withdrawn finds what must still be erased; there is no gain to measure. It is off because a withdrawn edition is not to be listed.
	// Turn it on to ask for a takedown (journal/decisions/withdrawn-and-displaced.md).
	Withdrawn bool `help:"List the withdrawn and retired editions too, whose files stay readable until they are taken down. It needs a node that may publish."`
}

func (c courseEditionsCommand) Run(ctx context.Context) error {
	ask := c.client().Editions
	if c.Withdrawn {
		ask = c.client().History
	}
	list, err := client.Retry(ctx, c.Retry, func() (client.Editions, error) { return ask(ctx, c.Name) })
	if errors.Is(err, client.ErrGone) && !c.Withdrawn {
		return fmt.Errorf("%w: --withdrawn lists the editions that it had", err)
	}
	if err != nil {
		return err
	}
	if !list.Complete {
		fmt.Fprintln(os.Stderr, "driftwood: too few machines answer, so there may be more editions")
	}
	if c.JSON {
		return printJSON(list)
	}
	out := bufio.NewWriter(os.Stdout)
	for _, e := range list.Editions {
		fmt.Fprintln(out, describeEdition(e))
	}
	return out.Flush()
}

func describeEdition(e client.Edition) string {
	line := fmt.Sprintf("%-4d  %s  by %s  %s", e.Number, e.Time.Local().Format(minuteLayout), cmp.Or(e.SignedBy, e.Publisher), e.Key)
	switch {
	case e.Key == "":
		return fmt.Sprintf("%-4d  its record is lost", e.Number)
	case !e.Retired.IsZero():
		return line + "  retired " + e.Retired.Local().Format(time.DateOnly)
	case e.Withdrawn:
		return line + "  withdrawn"
	}
	return line
}

type courseDescribeCommand struct {
	namedCourse
	aboutFlags
}

func (c courseDescribeCommand) Validate() error {
	if c.revision() == (client.Revision{}) {
		return errors.New("give --title, --lecturer, --description, --unlisted or --listed")
	}
	return c.checkAbout()
}

func (c courseDescribeCommand) Run(ctx context.Context) error {
	return c.change(ctx, "Done.", func(node *client.Client) (client.Edition, error) { return node.ReviseCourse(ctx, c.Name, c.revision()) })
}

type courseRevertCommand struct {
	namedCourse
	Edition uint32 `arg:"" help:"Its number, from \"driftwood course editions\"."`
}

func (courseRevertCommand) Help() string {
	return `It also brings back an edition that was retired, unless an earlier version has freed its space.`
}

func (c courseRevertCommand) Run(ctx context.Context) error {
	list, err := client.Retry(ctx, c.Retry, func() (client.Editions, error) { return c.client().History(ctx, c.Name) })
	at := slices.IndexFunc(list.Editions, func(e client.Edition) bool { return e.Number == c.Edition && (!e.Withdrawn || !e.Retired.IsZero()) })
	switch {
	case err != nil:
		return err
	case at < 0:
		return notAmong(list, c.Name, c.Edition)
	}
	earlier := list.Editions[at]
	if list.Restricted { // its old openers are for the readers that it had then
		err = courseFlags{c.apiFlags, c.Retry}.reissue(ctx, earlier.FullName(), client.Restriction{FilesOf: earlier.Key})
	} else {
		err = c.change(ctx, fmt.Sprintf("It has the files of edition %d again.", c.Edition), func(node *client.Client) (client.Edition, error) {
			return node.SetCourse(ctx, earlier.FullName(), earlier.Key)
		})
	}
	if errors.Is(err, client.ErrFreed) {
		return fmt.Errorf("it is too late to bring edition %d back, so publish its files again if you have them: %w", c.Edition, client.ErrFreed)
	}
	return err
}

type courseWithdrawCommand struct {
	namedCourse
	Edition uint32 `xor:"what" required:"" once:"" placeholder:"NUMBER" help:"Withdraw this edition, and any other with the same files."`
	// All says that the course itself is meant; there is no gain to measure. It is off so that a forgotten --edition ends no course.
	// Turn it on when a course is over. See journal/decisions/switches.md.
	All bool `xor:"what" required:"" help:"Withdraw the whole course."`
}

func (courseWithdrawCommand) Help() string {
	return `If the newest edition is withdrawn, the course goes back to the one before. A restricted course keeps its readers, and any seal. A withdrawn course's name stays yours, and you can publish under it again.

Whoever has the files, or their keys, can still read them, and they keep their space until "driftwood course retire". Only the operator can erase a file, with "driftwood authority takedown --all-editions".`
}

func (c courseWithdrawCommand) Run(ctx context.Context) error {
	return c.change(ctx, "It is withdrawn, though whoever has its key can still read it.", func(node *client.Client) (client.Edition, error) {
		if c.All {
			return node.WithdrawCourse(ctx, c.Name)
		}
		return node.WithdrawEdition(ctx, c.Name, c.Edition)
	})
}

type courseShareCommand struct {
	namedCourse
	ID string `arg:"" type:"filled" help:"The id that \"driftwood status\" shows on the other machine."`
}

func (courseShareCommand) Help() string {
	return `That member needs the right to publish. It can then publish and revert the course, but not describe, share or withdraw it. It takes the place of any earlier one.`
}

func (c courseShareCommand) Run(ctx context.Context) error {
	return c.change(ctx, c.ID+" may publish it too.", func(node *client.Client) (client.Edition, error) { return node.ShareCourse(ctx, c.Name, c.ID) })
}

type courseUnshareCommand struct{ namedCourse }

func (c courseUnshareCommand) Run(ctx context.Context) error {
	return c.change(ctx, "Only this node may publish it.", func(node *client.Client) (client.Edition, error) { return node.UnshareCourse(ctx, c.Name) })
}

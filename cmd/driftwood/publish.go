package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/publish"
)

type publishCommand struct {
	Path string `arg:"" type:"path" help:"The file or folder to publish, or - for standard input."`
	Name string `type:"filled" placeholder:"COURSE" help:"Make it the newest edition of this course. A single file then keeps its name, in a folder."`
	// Hidden publishes a folder whole; there is no gain to measure. It is off because .env and .git hold secrets, and a key opens for ever.
	// Turn it on after a look at --dry-run (journal/decisions/publish-leaves-out.md).
	Hidden bool `help:"Publish hidden files and folders too, such as .env and .git."`
	// DryRun shows what would go; there is no gain to measure. It is off because the command is there to publish. Turn it on before a folder's first edition (the same entry).
	DryRun bool `help:"Only list the files that would be published. It needs no node."`
	// AllowEmpty lets a course be emptied; there is no gain to measure. It is off because an empty folder is mostly a disk that is not mounted, and
	// readers' copies would be emptied too. Turn it on to close a course (the same entry).
	AllowEmpty bool   `help:"Let an edition with nothing in it replace the course."`
	Readers    string `type:"path" once:"" placeholder:"FILE" help:"Encrypt the course, for these readers only: a login name on each line, or a spreadsheet's CSV. They last until you give others."`
	// Sealed holds an exam back from its readers too; there is no gain to measure. It is off because a course is there to be read.
	// Turn it on to spread an exam beforehand (journal/decisions/restricted-courses.md).
	Sealed bool `help:"Keep it from its readers too, until \"driftwood course open\"."`
	classFlags
	aboutFlags
	courseFlags
}

func (publishCommand) Help() string {
	return `The key is the last line of standard output, and is printed only once every part is on three nodes. Publishing again has every copy checked, and so mends a damaged course. Only what the holders lack goes further than the node. A file can also be fetched by its own sha256sum.

Whoever has a key can read it for ever, so links and hidden files are left out, as is whatever a .driftwoodignore lists, in the syntax of .gitignore. A line such as !.htaccess there lets one hidden file in. If anything else changes meanwhile, the command fails.

A course's name belongs to the node that first published under it, so publish each edition through that node, or see "driftwood course share". Anybody can find the course with "driftwood search", unless it is --unlisted. Its title, lecturer and description last until you give others.

Examples:

	driftwood publish lecture-01.mp4
	driftwood publish ~/teaching/algebra --dry-run
	driftwood publish ~/teaching/algebra --name algebra-2027 --title "Linear Algebra" --lecturer "Emmy Noether"
	driftwood publish ~/teaching/textbook --name textbook --readers class.csv
	tar c dataset | driftwood publish -`
}

func (c publishCommand) Validate() error {
	if c.DryRun && c.Path == "-" {
		return errors.New("--dry-run lists a file or a folder, and not standard input")
	}
	if c.Name == "" && c.revision() != (client.Revision{}) {
		return errors.New("only a course has a title, a lecturer, a description and a place in the catalogue: add --name")
	}
	if c.Name == "" && (c.Readers != "" || c.Sealed) {
		return errors.New("only a course can be restricted or sealed: add --name")
	}
	if c.Readers == "-" && c.Path == "-" || c.Readers == "" && c.Column != "" {
		return errors.New("name the file of the readers with --readers")
	}
	return c.checkAbout()
}

type publication struct {
	Key     string          `json:"key"`
	Size    int64           `json:"size"`
	Sent    int64           `json:"sent"`
	Edition *client.Edition `json:"edition,omitempty"`
	Link    string          `json:"link,omitempty"` // for people who have no node
	Readers int             `json:"readers,omitempty"`
	Code    string          `json:"code,omitempty"` // of a sealed edition
	remarks

	restriction string // in words
}

func (c publishCommand) Run(ctx context.Context) error {
	ctx = explainingWaits(ctx)
	what, err := c.prepare(ctx)
	if err != nil {
		return err
	}
	readers, list, err := c.restriction(c.Readers)
	if err != nil {
		return err
	}
	if err := what.checkHasNoList(list); err != nil {
		return err
	}
	what.remarks.print()
	if c.DryRun {
		return c.list(what.plan, what.remarks)
	}
	status, err := c.client().Status(ctx)
	if err != nil {
		return err
	}
	err = c.publish(ctx, status, what, readers)
	if errors.Is(err, errUploadFreed) && what.plan != nil {
		fmt.Fprintln(os.Stderr, "driftwood: this upload was retired and freed meanwhile, so it is sent again")
		return c.publish(ctx, status, what, readers)
	}
	return err
}

var errUploadFreed = fmt.Errorf("the upload took so long that it must be published again: %w", client.ErrFreed)

func (c publishCommand) publish(ctx context.Context, status client.Status, what material, readers client.Restriction) error {
	r, err := c.settle(ctx, status.ID, readers)
	if err != nil {
		return err
	}
	ctx = client.WithTag(ctx, r.Tag)
	done, err := c.send(ctx, what, r)
	if err == nil && c.Name != "" {
		done.Edition, err = c.name(ctx, what, done.Key, r)
	}
	if errors.Is(err, client.ErrFreed) {
		return errUploadFreed
	} else if err != nil {
		return err
	}
	return c.report(done, status.PublicURL)
}

// settle has the node say which course the name means, and who may read it, before a byte is sent. Plaintext could not be taken back.
func (c publishCommand) settle(ctx context.Context, self string, to client.Restriction) (restricting, error) {
	if c.Name == "" {
		return restricting{}, nil
	}
	if _, err := names.Parse(c.Name); err != nil {
		return restricting{}, err
	}
	if c.Sealed {
		to.Sealed = &c.Sealed
	}
	r, err := c.restrict(ctx, c.Name, to)
	if err == errOlderNode && to.Readers == nil && !c.Sealed {
		return c.settleAtOlderNode(ctx, self)
	}
	if err == nil && r.Restricted && r.IsOpen && r.Newest != "" {
		fmt.Fprintf(os.Stderr, "driftwood: warning: the earlier editions of %s are not encrypted, and every member can still read them\n", c.Name)
	}
	return r, err
}

// send stores the material, in an envelope if the course is restricted.
func (c publishCommand) send(ctx context.Context, what material, r restricting) (publication, error) {
	history := publish.UserHistory()
	earlier := history.Earlier(c.Path)
	if newest, err := blob.ParseKey(r.Newest); err == nil {
		earlier = slices.Insert(earlier, 0, newest)
	}
	result, err := what.send(ctx, c.store(c.client()), earlier, r.Secret)
	if err != nil {
		return publication{}, err
	}
	if what.cameToNothing(result.Root) && c.Name != "" && !c.AllowEmpty && !r.IsNew {
		return publication{}, fmt.Errorf("%q has nothing to publish: if the course %s is to be emptied, add --allow-empty", c.Path, c.Name)
	}
	if err := history.Record(c.Path, cmp.Or(result.Index.Key, result.Root.Key)); err != nil {
		fmt.Fprintln(os.Stderr, "driftwood: the next edition may be sent in full:", err)
	}
	done := publication{Key: result.Root.Key.String(), Size: result.Root.Size, Sent: result.Sent, remarks: what.remarks}
	if !r.Restricted {
		return done, nil
	}
	enclosed, err := r.enclose(ctx, result.Root, result.Index)
	if done.Key, done.Readers, done.restriction = enclosed.Key, r.Readers, r.summary(enclosed.Code); r.Sealed {
		done.Code = enclosed.Code
	}
	return done, err
}

func (c publishCommand) name(ctx context.Context, what material, key string, r restricting) (*client.Edition, error) {
	revision := c.revision()
	revision.Key, revision.Course, revision.Follows = &key, r.Course, r.Follows
	edition, err := client.Retry(ctx, c.Retry, func() (client.Edition, error) {
		if err := what.checkUnchanged(ctx); err != nil {
			return client.Edition{}, err
		}
		return c.client().ReviseCourse(ctx, c.Name, revision)
	})
	if err != nil {
		return nil, fmt.Errorf("it is stored as %s, but not named: %w", key, explainOvertaken(err))
	}
	return &edition, nil
}

func (c publishCommand) report(done publication, publicURL string) error {
	if done.Edition != nil && done.Edition.FullNameOnly {
		c.Name += "@" + done.Edition.Publisher
	}
	if publicURL != "" && done.restriction == "" {
		done.Link = publicURL + "/#/course/" + cmp.Or(c.Name, done.Key)
	}
	if c.JSON {
		return printJSON(done)
	}
	return done.print()
}

func (p publication) print() error {
	fmt.Fprintf(os.Stderr, "Published %s, of which %s was new or short of copies.\n", humanize.Bytes(uint64(p.Size)), humanize.Bytes(uint64(p.Sent)))
	if e := p.Edition; e != nil {
		fmt.Fprintf(os.Stderr, "It is edition %d of %s, whose full name is %s@%s.\n", e.Number, e.Name, e.Name, e.Publisher)
		if e.FullNameOnly {
			fmt.Fprintf(os.Stderr, "Give readers that full name. %s alone does not open it, since in a gap nobody can say whether the title is taken.\n", e.Name)
		}
		if e.InDoubt {
			fmt.Fprintln(os.Stderr, "Many machines are out of reach, so readers get this edition marked as unconfirmed until they are back.")
		} else if !e.Confirmed {
			fmt.Fprintln(os.Stderr, "The name lies in a gap, so readers get this edition marked as unconfirmed.")
		}
		remarkOnCatalogue(*e)
	}
	if p.restriction != "" {
		fmt.Fprintln(os.Stderr, p.restriction)
	}
	if p.Link != "" {
		fmt.Fprintln(os.Stderr, "It opens on any device at", p.Link)
	}
	_, err := fmt.Println(p.Key)
	return err
}

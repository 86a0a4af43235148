package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/course/restrict/classlist"
)

// maxClassList is ample for a spreadsheet of the largest class.
const maxClassList = 32 << 20

// classFlags go with a list of readers.
type classFlags struct {
	Column string `placeholder:"HEADING" help:"The list's column of login names, by heading or number (default: Username, Login, or else Email)."`
	Door   string `type:"pasted" placeholder:"HOST:PORT" help:"The server at which students sign in, or its public token. It is needed once, and only if this node did not join by it."`
}

// restriction reads the list at path, if there is one. It also returns the list's mark: see rememberList.
func (f classFlags) restriction(path string) (_ client.Restriction, mark string, _ error) {
	if path == "" {
		return client.Restriction{Door: f.Door}, "", nil
	}
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return client.Restriction{}, "", fmt.Errorf("cannot read the readers: %w", err)
		}
		defer file.Close()
	}
	saved, err := io.ReadAll(io.LimitReader(file, maxClassList+1))
	var list classlist.List
	if err == nil {
		list, err = classlist.Parse(saved, f.Column)
	}
	if len(saved) > maxClassList || len(list.Readers) > restrict.MaxReaders {
		err = fmt.Errorf("a list may have %d readers, and %d MiB", restrict.MaxReaders, maxClassList>>20)
	}
	if err != nil {
		return client.Restriction{}, "", usageError{fmt.Errorf("cannot use %s as the readers: %w", path, err)}
	}
	if list.Column != "" {
		fmt.Fprintf(os.Stderr, "The readers are taken from column %s.\n", list.Column)
	}
	if len(list.Skipped) > 0 {
		fmt.Fprintf(os.Stderr, "driftwood: warning: that column is empty in %s %s\n", english.PluralWord(len(list.Skipped), "line", ""), someOf(list.Skipped))
	}
	return client.Restriction{Readers: list.Readers, Door: f.Door}, rememberList(saved), nil
}

func someOf[T any](all []T) string {
	const most = 10
	var texts []string
	for _, one := range all[:min(len(all), most)] {
		texts = append(texts, fmt.Sprint(one))
	}
	if len(all) > most {
		texts = append(texts, fmt.Sprint(len(all)-most, " more"))
	}
	return english.WordSeries(texts, "and")
}

// A restricting is a restricted edition in the making.
type restricting struct {
	client.Prepared
	courseFlags
	name string
}

// restrict has the node settle the readers of a course's next edition.
func (f courseFlags) restrict(ctx context.Context, name string, to client.Restriction) (restricting, error) {
	prepared, err := client.Retry(ctx, f.Retry, func() (client.Prepared, error) { return f.client().PrepareRestriction(ctx, name, to) })
	if len(prepared.Strangers) > 0 {
		fmt.Fprintf(os.Stderr, "Some readers have yet to sign in, so check the spelling of %s.\n", someOf(prepared.Strangers))
	}
	if prepared.Unasked != "" {
		fmt.Fprintln(os.Stderr, "driftwood: warning: the readers keep the keys that they had, even any who have been revoked since:", prepared.Unasked)
	}
	if prepared.LeftOut != "" {
		fmt.Fprintf(os.Stderr, "driftwood: warning: the other publisher, %s, cannot open this edition: its key has been ended, or is not known until it next changes the course\n", prepared.LeftOut)
	}
	if err == nil && prepared.Course == "" {
		err = errOlderNode
	}
	return restricting{prepared, f, name}, unlessOlderNode(err)
}

var errOlderNode = fmt.Errorf("%w: the node is too old to do this safely: upgrade it, or restart it if you have", client.ErrForbidden)

func unlessOlderNode(err error) error {
	says := func(status int, text string) bool {
		refusal, ok := errors.AsType[*client.Error](err)
		return ok && refusal.Status == status && strings.Contains(refusal.Message, text)
	}
	if says(http.StatusNotFound, "has no call") || says(http.StatusBadRequest, "unknown field") {
		return errOlderNode
	}
	return err
}

// enclose stores the edition, with new files if top is given.
func (r restricting) enclose(ctx context.Context, top, index manifest.Entry) (client.Enclosed, error) {
	if top.Secret != "" {
		r.Enclosure.Top, r.Enclosure.Index = restrict.EncodeEntry(top), restrict.EncodeEntry(index)
	}
	return client.Retry(ctx, r.Retry, func() (client.Enclosed, error) { return r.client().Enclose(ctx, r.Course, r.Enclosure) })
}

func (r restricting) summary(code string) string {
	readers := english.Plural(r.Readers, "reader", "")
	if r.Sealed {
		return fmt.Sprintf("It is sealed. `driftwood course open %s` opens it to its %s, and the code %s opens it for anybody.", r.name, readers, code)
	}
	return "It is restricted to " + readers + "."
}

var errOvertaken = fmt.Errorf("%w: the course was changed meanwhile, and may have other readers: repeat the command", client.ErrConflict)

// explainOvertaken words the refusal of a Revision that Follows another edition than the newest.
func explainOvertaken(err error) error {
	if errors.Is(err, client.ErrPrecondition) {
		return errOvertaken
	}
	return err
}

// reissue makes a new edition with the files of an earlier one, or of the newest. It sends only openers.
func (f courseFlags) reissue(ctx context.Context, name string, to client.Restriction) error {
	to.SameFiles = to.FilesOf == ""
	ctx = explainingWaits(ctx)
	edition, summary, err := f.tryReissue(ctx, name, to)
	for began := time.Now(); errors.Is(err, client.ErrPrecondition) && time.Since(began) < f.Retry; { // another machine got in first
		edition, summary, err = f.tryReissue(ctx, name, to)
	}
	if err != nil {
		return explainOvertaken(err)
	}
	if f.JSON {
		return printJSON(edition)
	}
	_, err = fmt.Printf("%s is now at edition %d. %s\n", edition.FullName(), edition.Number, summary)
	return err
}

func (f courseFlags) tryReissue(ctx context.Context, name string, to client.Restriction) (_ client.Edition, summary string, _ error) {
	r, err := f.restrict(ctx, name, to)
	if err != nil {
		return client.Edition{}, "", err
	}
	enclosed, err := r.enclose(client.WithTag(ctx, r.Tag), manifest.Entry{}, manifest.Entry{})
	if err != nil {
		return client.Edition{}, "", err
	}
	edition, err := client.Retry(ctx, f.Retry, func() (client.Edition, error) { // with no tag, so that the node sees to the files
		return f.client().ReviseCourse(ctx, r.Course, client.Revision{Key: &enclosed.Key, Follows: r.Follows})
	})
	return edition, r.summary(enclosed.Code), err
}

// unlockThrough has a node open restricted editions for a command, which then decrypts them itself.
func (f courseFlags) unlockThrough(node *client.Client, code names.Code) course.Unlock {
	return func(ctx context.Context, _ *course.Library, edition manifest.Entry) (manifest.Entry, error) {
		ref := strings.TrimSuffix(edition.Key.String()+"~"+string(code), "~")
		top, err := client.Retry(ctx, f.Retry, func() (string, error) { return node.Unlock(ctx, ref) })
		if err != nil {
			return manifest.Entry{}, unlessOlderNode(err)
		}
		return restrict.ParseEntry(top)
	}
}

// restrictedCourse is embedded by the commands for one restricted course.
type restrictedCourse struct {
	Name string `arg:"" type:"pasted" name:"course" help:"The course's name."`
	courseFlags
}

func (c restrictedCourse) AfterApply() error { return namedCourse{Name: c.Name}.AfterApply() }

func (c restrictedCourse) class(ctx context.Context) (client.Class, error) {
	return client.Retry(explainingWaits(ctx), c.Retry, func() (client.Class, error) { return c.client().Class(ctx, c.Name) })
}

type courseReadersCommand struct {
	restrictedCourse
	File string `arg:"" optional:"" type:"path" help:"The whole new list, or - for standard input. Without it, the present one is printed."`
	classFlags
}

func (courseReadersCommand) Help() string {
	return `The list is as for "driftwood publish --readers". No files are sent again.
Whoever is removed cannot open this edition or a later one, but keeps the earlier ones.

Examples:

	driftwood course readers algebra-2027
	driftwood course readers algebra-2027 class.csv`
}

func (c courseReadersCommand) Run(ctx context.Context) error {
	if c.File != "" {
		to, _, err := c.restriction(c.File)
		if err != nil {
			return err
		}
		return c.reissue(ctx, c.Name, to)
	}
	class, err := c.class(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(class)
	}
	_, err = fmt.Println(strings.Join(class.Readers, "\n"))
	return err
}

type courseCodeCommand struct{ restrictedCourse }

func (courseCodeCommand) Help() string {
	return `Whoever has it opens the newest edition as COURSE~CODE, even if that is sealed, and on any node. It changes with the files, and not with the readers.`
}

func (c courseCodeCommand) Run(ctx context.Context) error {
	class, err := c.class(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]string{"code": class.Code})
	}
	_, err = fmt.Println(class.Code)
	return err
}

type courseReaderKeyCommand struct{ apiFlags }

func (courseReaderKeyCommand) Help() string {
	return `A lecturer can put it on a list of readers in place of a login name, for a machine that did not join by signing in. It is no secret.`
}

func (c courseReaderKeyCommand) Run(ctx context.Context) error {
	reader, err := c.client().Reader(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(reader)
	}
	if reader.Name != "" {
		fmt.Fprintf(os.Stderr, "This machine also opens the courses that list %s.\n", reader.Name)
	}
	_, err = fmt.Println(reader.Key)
	return err
}

package files

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/names"
	"driftwood/internal/course/publish"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/tag"
)

const (
	// maxRequest is ample for a key and a course's description, however they are escaped.
	maxRequest = 16 << 10
	// announcePatience is how long a change waits for the catalogue, so that a laptop can be shut once it is answered.
	announcePatience = 2 * time.Second
)

// DescribeCard returns an edition as the API shows it.
func DescribeCard(c catalogue.Card) client.Edition {
	e := client.Edition{
		Name: c.Name.Title, Publisher: c.Name.Publisher.String(), Number: c.Number, Time: c.Time.UTC(),
		Title: c.Title, Lecturer: c.Lecturer, Description: c.Description, Unlisted: c.Unlisted, Withdrawn: c.IsWithdrawal(),
	}
	if !e.Withdrawn && !c.HasStubs {
		e.Key = c.Key.String()
	}
	if c.SharedWith != 0 {
		e.SharedWith = c.SharedWith.String()
	}
	if c.Second != 0 {
		e.SignedBy = c.Second.String()
	}
	return e
}

func describeEdition(r names.Resolved) *client.Edition {
	e := DescribeCard(catalogue.CardOf(r))
	e.Confirmed, e.InDoubt, e.FullNameOnly, e.Restricted = r.Confirmed, r.InDoubt, r.FullNameOnly, r.Restricted
	e.LastRetirement, e.Sealed = r.LastRetirement(), r.IsSealed()
	return &e
}

func tagOf(e names.Edition) string { return `"` + e.ID() + `"` }

// getCourse always asks the network, so it shows an edition as soon as its publication has succeeded.
func (c *Courses) getCourse(w http.ResponseWriter, r *http.Request) error {
	name, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return err
	}
	edition, err := c.registry.Resolve(r.Context(), name)
	if err != nil {
		return err
	}
	body, err := json.Marshal(describeEdition(edition))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("ETag", tagOf(edition.Edition))
	Found{Edition: &edition}.MarkConfirmed(w) // for a 304, which has no body
	if edition.Second != 0 {                  // where an earlier version signs, a late record of the owner's changes its terms, but not its ID
		r = r.Clone(r.Context())
		r.Header.Del("If-None-Match")
	}
	api.ServeContent(w, r, bytes.NewReader(append(body, '\n')))
	return nil
}

// Change answers a call that makes a new edition of the course in its path, and tells the catalogue.
func (c *Courses) Change(change func(*http.Request, names.Name) (names.Resolved, error)) api.Func {
	return func(w http.ResponseWriter, r *http.Request) error {
		name, err := names.Parse(r.PathValue("name"))
		if err != nil {
			return err
		}
		edition, err := change(r, name)
		if err != nil {
			return err
		}
		answer := describeEdition(edition)
		if c.Catalogue != nil {
			ctx, cancel := context.WithTimeout(r.Context(), due.Patience(r.Context(), announcePatience))
			defer cancel()
			answer.CataloguePending = c.Catalogue.Announce(ctx) != nil
		}
		w.Header().Set("ETag", tagOf(edition.Edition))
		return api.WriteJSON(w, http.StatusOK, answer)
	}
}

func (c *Courses) putCourse(r *http.Request, name names.Name) (names.Resolved, error) {
	var asked client.Revision
	err := api.ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), &asked)
	if err == nil && asked == (client.Revision{}) {
		err = errors.New("it changes nothing")
	}
	to := names.Revision{Title: asked.Title, Lecturer: asked.Lecturer, Description: asked.Description, Unlisted: asked.Unlisted, If: ConditionOf(r), Follows: asked.Follows}
	var key blob.Key
	if err == nil && asked.Key != nil {
		key, err = blob.ParseKey(*asked.Key)
	}
	if err == nil && asked.Course != "" {
		to.Course, err = names.Parse(asked.Course)
	}
	if err != nil {
		return names.Resolved{}, api.Errorf(client.ErrInvalid, `want {"key": "..."}, or any of "title", "lecturer", "description" and "unlisted": %w`, err)
	}
	if asked.Key != nil { // a mistyped one is caught here, and a sha256sum becomes a manifest's key
		if err := c.setFiles(r, &to, key); err != nil {
			return names.Resolved{}, err
		}
	}
	return c.registry.Revise(r.Context(), name, to)
}

func (c *Courses) setFiles(r *http.Request, to *names.Revision, key blob.Key) error {
	root, err := c.Library.Open(r.Context(), key)
	if err == nil {
		to.IsEncrypted, err = c.Library.IsRestricted(r.Context(), root)
	}
	if err != nil {
		return err
	}
	to.Key, to.IsUploaded = &root.Key, r.Header.Get(client.TagHeader) != ""
	if claim, err := tag.ParseClaim(r.Header.Get(client.TagHeader)); err == nil && root.Key == key { // or else the tree is tagged here
		c.tagger.Tagged(key, claim)
	}
	return nil
}

// PublishFor runs a publication that is meant to become the next edition of a course. If the name is empty, its blobs are kept for ever.
// whole says that it puts or verifies every blob of its tree, so that to name it takes no more work.
func (c *Courses) PublishFor(ctx context.Context, name string, whole bool, run func(context.Context) (publish.Result, error)) (publish.Result, error) {
	if name == "" {
		return run(ctx)
	}
	asked, err := names.Parse(name)
	if err != nil {
		return publish.Result{}, err
	}
	target, err := c.registry.Target(ctx, asked)
	if err != nil {
		return publish.Result{}, err
	}
	if target.Restricted {
		return publish.Result{}, names.ErrRestricted
	}
	result, err := run(client.WithTag(ctx, target.Claim.String()))
	if err == nil && whole {
		c.tagger.Tagged(result.Root.Key, target.Claim)
	}
	return result, err
}

// ConditionOf returns the preconditions of a PUT or a DELETE (RFC 9110, section 13), or nil if it has none.
func ConditionOf(r *http.Request) names.Condition {
	conditions := http.Header{}
	for _, field := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
		if values := r.Header.Values(field); len(values) > 0 {
			conditions.Set(field, strings.Join(values, ","))
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	return func(newest names.Edition) bool {
		if newest.Number == 0 {
			return conditions.Get("If-Match") == ""
		}
		// net/http judges conditions only as it serves something.
		trial := &statusOnly{header: http.Header{"Etag": {tagOf(newest)}}}
		http.ServeContent(trial, &http.Request{Method: http.MethodPut, Header: conditions}, "", newest.Time, strings.NewReader(""))
		return trial.status == http.StatusOK
	}
}

// statusOnly is an http.ResponseWriter that sends nothing.
type statusOnly struct {
	header http.Header
	status int
}

func (w *statusOnly) Header() http.Header         { return w.header }
func (w *statusOnly) WriteHeader(status int)      { w.status = status }
func (w *statusOnly) Write(p []byte) (int, error) { return len(p), nil }

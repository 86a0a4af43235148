package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// ConfirmedHeader is Edition.Confirmed, on whatever is served through a course's name.
const ConfirmedHeader = "Driftwood-Confirmed"

// Edition is what a course's name stood for from some time on.
type Edition struct {
	Name      string    `json:"name"`
	Publisher string    `json:"publisher"`     // the id of the member that owns the course
	Number    uint32    `json:"number"`        // it only ever rises, but may jump
	Key       string    `json:"key,omitempty"` // a list of courses may lack it: Course has it
	Time      time.Time `json:"time"`          // as its publisher says
	// Confirmed says that no newer edition was acknowledged before the call. Otherwise too few machines
	// answered to be sure, and this is the newest edition in reach.
	Confirmed bool `json:"confirmed"`
	// InDoubt says that it is not confirmed because the name's quorum is out of reach, and not only because the name lies in a gap.
	InDoubt bool `json:"in_doubt,omitempty"`
	// FullNameOnly says that SetCourse could not claim the title, since it lies in a gap. The edition opens as Name@Publisher.
	FullNameOnly bool `json:"full_name_only,omitempty"`

	Title       string `json:"title,omitempty"`
	Lecturer    string `json:"lecturer,omitempty"`
	Description string `json:"description,omitempty"`
	Unlisted    bool   `json:"unlisted,omitempty"`    // the course stays out of the catalogue
	Restricted  bool   `json:"restricted,omitempty"`  // only its readers can open it; a list of courses does not say
	Sealed      bool   `json:"sealed,omitempty"`      // and they cannot yet, as far as its record says
	SharedWith  string `json:"shared_with,omitempty"` // the id of a second member that may publish it
	SignedBy    string `json:"signed_by,omitempty"`   // the id of such a member, if the edition is its
	Withdrawn   bool   `json:"withdrawn,omitempty"`   // the edition withdraws the course, and so has no key; in a History, it was withdrawn
	// LastRetirement is the number of the last record by which the owner gave up space. Only Course and the changes give it.
	LastRetirement uint32 `json:"last_retirement,omitempty"`
	// Retired is when its space was given up, in a History. A revert brings it back until that space is freed.
	Retired time.Time `json:"retired,omitzero"`
	// CataloguePending says that a change has succeeded, and that the node is still telling the catalogue.
	CataloguePending bool `json:"catalogue_pending,omitempty"`
}

// FullName is NAME@PUBLISHER.
func (e Edition) FullName() string { return e.Name + "@" + e.Publisher }

// Revision says in what a course's next edition differs from the newest. What is nil stays as it is.
type Revision struct {
	Key         *string `json:"key,omitempty"`
	Title       *string `json:"title,omitempty"`
	Lecturer    *string `json:"lecturer,omitempty"`
	Description *string `json:"description,omitempty"`
	Unlisted    *bool   `json:"unlisted,omitempty"`
	// Course refuses the change unless the name still means the course with this full name.
	Course string `json:"course,omitempty"`
	// Follows refuses a new Key unless the newest edition has this number, or has that key already.
	Follows *uint32 `json:"follows,omitempty"`
}

// Editions are those of one course, the newest first.
type Editions struct {
	Editions []Edition `json:"editions"`
	Complete bool      `json:"complete"` // or else some may be out of reach
	// Restricted says, in a History, that the course's next edition must be encrypted.
	Restricted bool `json:"restricted,omitempty"`
}

// Courses are the last known edition of each of some courses. None is confirmed: only Course asks a quorum.
type Courses struct {
	Courses  []Edition `json:"courses"`
	Total    int       `json:"total"`              // about how many there are, with those beyond the limit
	Complete bool      `json:"complete"`           // or else some may be missing, or out of date
	Updating bool      `json:"updating,omitempty"` // the node is still fetching the catalogue, so asking again may find more
	Opens    string    `json:"opens,omitempty"`    // the KEY-OR-NAME[/PATH] that was searched for, if that was a link or a key
}

// Item describes a published file or folder.
type Item struct {
	Name        string `json:"name"` // empty for a root
	Type        string `json:"type"` // "file" or "folder"
	Key         string `json:"key"`
	Size        int64  `json:"size"`            // of a folder: of all files beneath it
	Count       int64  `json:"count,omitempty"` // the files and folders beneath a folder
	SHA256      string `json:"sha256,omitempty"`
	Encrypted   bool   `json:"encrypted,omitempty"`    // so Key names a ciphertext, and the item opens only by its path
	ContentType string `json:"content_type,omitempty"` // as far as the name tells

	Entries []Item   `json:"entries,omitzero"`  // of the folder that was asked for
	Edition *Edition `json:"edition,omitempty"` // if it was asked for by name
}

// Course returns the newest edition of NAME or NAME@PUBLISHER.
func (c *Client) Course(ctx context.Context, name string) (Edition, error) {
	return call[Edition](ctx, c, http.MethodGet, coursePath(name), nil)
}

// SetCourse has the node sign that key is the newest edition of a course.
func (c *Client) SetCourse(ctx context.Context, name, key string) (Edition, error) {
	return c.ReviseCourse(ctx, name, Revision{Key: &key})
}

// ReviseCourse is SetCourse for any of a course's files, its description and its place in the catalogue.
func (c *Client) ReviseCourse(ctx context.Context, name string, to Revision) (Edition, error) {
	body, _ := json.Marshal(to) // strings always encode
	return call[Edition](ctx, c, http.MethodPut, coursePath(name), bytes.NewReader(body))
}

// Editions lists a course's editions that are not withdrawn.
func (c *Client) Editions(ctx context.Context, name string) (Editions, error) {
	return call[Editions](ctx, c, http.MethodGet, coursePath(name)+"/editions", nil)
}

// History lists the withdrawn editions too, even of a withdrawn course. It is for the own user of a node that may publish.
func (c *Client) History(ctx context.Context, name string) (Editions, error) {
	return call[Editions](ctx, c, http.MethodGet, coursePath(name)+"/history", nil)
}

// WithdrawCourse has nothing list or open a course by name any more.
func (c *Client) WithdrawCourse(ctx context.Context, name string) (Edition, error) {
	return call[Edition](ctx, c, http.MethodDelete, coursePath(name), nil)
}

// WithdrawEdition does so for one edition, and returns the newest that the course then has.
func (c *Client) WithdrawEdition(ctx context.Context, name string, number uint32) (Edition, error) {
	return call[Edition](ctx, c, http.MethodDelete, fmt.Sprint(coursePath(name), "/editions/", number), nil)
}

// ShareCourse lets the member with this id publish a course too, in the place of any other.
func (c *Client) ShareCourse(ctx context.Context, name, id string) (Edition, error) {
	return call[Edition](ctx, c, http.MethodPut, coursePath(name)+"/shared/"+url.PathEscape(id), nil)
}

// UnshareCourse leaves a course to its owner alone.
func (c *Client) UnshareCourse(ctx context.Context, name string) (Edition, error) {
	return call[Edition](ctx, c, http.MethodDelete, coursePath(name)+"/shared", nil)
}

// OwnCourses lists the courses that the node's member may publish.
func (c *Client) OwnCourses(ctx context.Context) (Courses, error) {
	return call[Courses](ctx, c, http.MethodGet, "/v1/courses", nil)
}

// Search finds up to limit courses by some words, a name or a link, the best first. With no text it lists the newest.
func (c *Client) Search(ctx context.Context, text string, limit int) (Courses, error) {
	return call[Courses](ctx, c, http.MethodGet, fmt.Sprintf("/v1/catalogue?q=%s&limit=%d", url.QueryEscape(text), limit), nil)
}

// Catalogue lists up to limit of all courses, the newest first, after passing over some.
func (c *Client) Catalogue(ctx context.Context, skip, limit int) (Courses, error) {
	return call[Courses](ctx, c, http.MethodGet, fmt.Sprintf("/v1/catalogue?skip=%d&limit=%d", skip, limit), nil)
}

func coursePath(name string) string { return "/v1/courses/" + url.PathEscape(name) }

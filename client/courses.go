package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// ConfirmedHeader is Edition.Confirmed, on whatever is served through a course's name.
const ConfirmedHeader = "Driftwood-Confirmed"

// Edition is what a course's name stood for from some time on.
type Edition struct {
	Name      string    `json:"name"`
	Publisher string    `json:"publisher"` // the id of the member that signed it
	Number    uint32    `json:"number"`    // it only ever rises, but may jump
	Key       string    `json:"key"`
	Time      time.Time `json:"time"` // as its publisher says
	// Confirmed says that no newer edition was acknowledged before the call. Otherwise too few machines
	// answered to be sure, and this is the newest edition in reach.
	Confirmed bool `json:"confirmed"`
	// FullNameOnly says that SetCourse could not claim the title, since it lies in a gap. The edition opens as Name@Publisher.
	FullNameOnly bool `json:"full_name_only,omitempty"`
}

// Item describes a published file or folder.
type Item struct {
	Name        string `json:"name"` // empty for a root
	Type        string `json:"type"` // "file" or "folder"
	Key         string `json:"key"`
	Size        int64  `json:"size"`            // of a folder: of all files beneath it
	Count       int64  `json:"count,omitempty"` // the files and folders beneath a folder
	SHA256      string `json:"sha256,omitempty"`
	ContentType string `json:"content_type,omitempty"` // as far as the name tells

	Entries []Item   `json:"entries,omitzero"`  // of the folder that was asked for
	Edition *Edition `json:"edition,omitempty"` // if it was asked for by name
}

// Course returns the newest edition of NAME or NAME@PUBLISHER.
func (c *Client) Course(ctx context.Context, name string) (Edition, error) {
	return call[Edition](ctx, c, http.MethodGet, "/v1/courses/"+url.PathEscape(name), nil)
}

// SetCourse has the node sign that key is the newest edition of a course.
func (c *Client) SetCourse(ctx context.Context, name, key string) (Edition, error) {
	body, _ := json.Marshal(map[string]string{"key": key}) // strings always encode
	return call[Edition](ctx, c, http.MethodPut, "/v1/courses/"+url.PathEscape(name), bytes.NewReader(body))
}

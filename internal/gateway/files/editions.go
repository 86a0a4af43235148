package files

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// maxRequest is ample for a JSON object with one key in it.
const maxRequest = 1 << 10

func describeEdition(e names.Resolved) *client.Edition {
	return &client.Edition{
		Name: e.Name.Title, Publisher: e.Name.Publisher.String(), Number: e.Number, Key: e.Key.String(), Time: e.Time.UTC(), Confirmed: e.Confirmed,
		FullNameOnly: e.FullNameOnly,
	}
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
	api.ServeContent(w, r, bytes.NewReader(append(body, '\n')))
	return nil
}

func (c *Courses) putCourse(w http.ResponseWriter, r *http.Request) error {
	name, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return err
	}
	key, err := readKey(r.Body)
	if err != nil {
		return api.Errorf(client.ErrInvalid, `want {"key": "..."}: %w`, err)
	}
	// An edition cannot be withdrawn, so a mistyped key is caught first. A sha256sum becomes a manifest's key.
	root, err := c.Library.Open(r.Context(), key)
	if err != nil {
		return err
	}
	edition, err := c.registry.PublishIf(r.Context(), name, root.Key, conditionOf(r))
	if err != nil {
		return err
	}
	w.Header().Set("ETag", tagOf(edition.Edition))
	return api.WriteJSON(w, http.StatusOK, describeEdition(edition))
}

func readKey(body io.Reader) (blob.Key, error) {
	var request struct {
		Key string `json:"key"`
	}
	if err := json.NewDecoder(io.LimitReader(body, maxRequest)).Decode(&request); err != nil {
		return blob.Key{}, err
	}
	return blob.ParseKey(request.Key)
}

// conditionOf returns the preconditions of a PUT (RFC 9110, section 13), or nil if it has none.
func conditionOf(r *http.Request) names.Condition {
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

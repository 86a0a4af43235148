package lecturer

import (
	"bytes"
	"context"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/room"
)

// maxOffers is about 130 bytes for each file of the largest upload, and maxJoin holds thousands of keys.
const maxOffers, maxJoin = 32 << 20, 1 << 20

// plan is a dry run of an upload: it says which of a folder's files to send.
func (g gateway) plan(w http.ResponseWriter, r *http.Request) error {
	offers, err := readOffers(w, r)
	if err != nil {
		return err
	}
	plan, err := publish.PlanUpload(r.Context(), offers)
	if err != nil {
		return api.Errorf(client.ErrInvalid, "%w", err)
	}
	return api.WriteJSON(w, http.StatusOK, describePlan(plan, ""))
}

// preview is a plan as the page shows it.
type preview struct {
	Files      []string         `json:"files"`
	Size       int64            `json:"size"`
	LeftOut    []publish.Remark `json:"left_out,omitempty"`
	Unportable []publish.Remark `json:"unportable,omitempty"`
	Unmatched  []publish.Remark `json:"unmatched,omitempty"`
	Digest     string           `json:"digest"` // of Files
}

// describePlan gives the paths beneath the plan's folder from there on.
func describePlan(plan *publish.Plan, folder string) preview {
	short := func(path string) string {
		return filepath.ToSlash(strings.TrimPrefix(path, folder+string(filepath.Separator)))
	}
	shorten := func(remarks []publish.Remark) (all []publish.Remark) {
		for _, remark := range remarks {
			all = append(all, publish.Remark{Path: short(remark.Path), Why: remark.Why})
		}
		return all
	}
	p := preview{Files: []string{}, Size: plan.Size, LeftOut: shorten(plan.LeftOut), Unportable: shorten(plan.Unportable), Unmatched: shorten(plan.Unmatched)}
	for path := range plan.Paths() {
		p.Files = append(p.Files, short(path))
	}
	p.Digest = blob.KeyOf([]byte(strings.Join(p.Files, "\x00"))).String()
	return p
}

// readOffers takes room for all that is made of them.
func readOffers(w http.ResponseWriter, r *http.Request) (offers []publish.Offer, _ error) {
	const growth = 16
	size := int64(maxOffers)
	if r.ContentLength >= 0 {
		size = min(size, r.ContentLength)
	}
	if err := room.Take(r.Context(), growth*size); err != nil {
		return nil, err
	}
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOffers))
	var counted []unparsed
	if err == nil {
		err = api.ReadJSON(bytes.NewReader(text), &counted)
	}
	if len(counted) > publish.MaxUploaded {
		return nil, api.Errorf(client.ErrInvalid, "an upload takes %d files at most: use `driftwood publish`", publish.MaxUploaded)
	}
	if err == nil {
		err = api.ReadJSON(bytes.NewReader(text), &offers)
	}
	if err != nil {
		return nil, api.Errorf(client.ErrInvalid, `want [{"path", "size"}], of %d bytes at most: %w`, maxOffers, err)
	}
	return offers, nil
}

// unparsed stands for any JSON value, and takes no memory.
type unparsed struct{}

func (*unparsed) UnmarshalJSON([]byte) error { return nil }

// upload publishes a form's files as a folder. Each field is named by its file's path, escaped as in a URL.
func (g gateway) upload(w http.ResponseWriter, r *http.Request) error {
	_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // with no boundary, the first part fails
	ctx, done, err := g.BeginUpload(r.Context(), r.ContentLength)
	if err != nil {
		return err
	}
	defer done()
	form := multipart.NewReader(io.MultiReader(files.Upload(w, r), strings.NewReader("\r\n"), cutShort{}), params["boundary"])
	next := func() (string, io.Reader, error) {
		part, err := form.NextRawPart()
		if err != nil {
			return "", nil, brokenForm(err)
		}
		path, err := url.PathUnescape(part.FormName())
		return path, formFile{part}, brokenForm(err)
	}
	result, err := g.PublishFor(ctx, r.URL.Query().Get("course"), true, func(ctx context.Context) (publish.Result, error) {
		return publish.Upload(ctx, g.Store, next)
	})
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusCreated, files.Describe(result.Root))
}

// join makes one folder of several uploads. A browser cannot send very many files in one.
func (g gateway) join(w http.ResponseWriter, r *http.Request) error {
	var texts []string
	err := api.ReadJSON(http.MaxBytesReader(w, io.NopCloser(api.Upload(w, r)), maxJoin), &texts)
	keys := make([]blob.Key, len(texts))
	for i := 0; i < len(texts) && err == nil; i++ {
		keys[i], err = blob.ParseKey(texts[i])
	}
	if err != nil {
		return api.Errorf(client.ErrInvalid, "want a list of folders' keys: %w", err)
	}
	result, err := g.PublishFor(r.Context(), r.URL.Query().Get("course"), false, func(ctx context.Context) (publish.Result, error) {
		return publish.Join(ctx, g.Store, keys)
	})
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusCreated, files.Describe(result.Root))
}

// cutShort follows a form, so that only its closing boundary gives io.EOF. Package multipart also passes on the body's.
type cutShort struct{}

func (cutShort) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }

// formFile keeps a form that breaks off from passing for a short file.
type formFile struct{ part io.Reader }

func (f formFile) Read(p []byte) (int, error) {
	n, err := f.part.Read(p)
	return n, brokenForm(err)
}

func brokenForm(err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return api.Errorf(client.ErrInvalid, "want a whole multipart form, with each file under its path: %v", err)
}

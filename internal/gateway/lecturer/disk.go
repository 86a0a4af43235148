package lecturer

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"driftwood/client"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// A browser hides links, odd names and unreadable folders from a page. So where the node runs as the lecturer, the page
// has it read the folder, with the code of `driftwood publish`.

const (
	// maxChoice is ample for a path, however it is escaped.
	maxChoice = 32 << 10
	// progressPeriod keeps a bar moving.
	progressPeriod = 200 * time.Millisecond
)

// RegisterDisk adds the calls by which the page chooses and publishes a folder of the node's account, until ctx ends.
func RegisterDisk(ctx context.Context, server *api.Server, courses *files.Courses) {
	if !courses.MayPublish {
		return
	}
	port := server.NewAccountPort(ctx, "POST /v1/disk")
	port.Call("/folders", withChoice(listFolders))
	port.Call("/plan", withChoice(showPlan))
	port.Call("/publish", withChoice(gateway{courses, server}.publishFolder))
}

// A choice is a folder on the disk.
type choice struct {
	Path   string `json:"path"`   // absolute, or from "~"
	Digest string `json:"digest"` // of the preview that the lecturer saw
	Course string `json:"course"` // that it is to be an edition of, if any
}

func withChoice(answer func(http.ResponseWriter, *http.Request, choice) error) api.Func {
	return func(w http.ResponseWriter, r *http.Request) error {
		var c choice
		if err := api.ReadJSON(http.MaxBytesReader(w, r.Body, maxChoice), &c); err != nil {
			return api.Errorf(client.ErrInvalid, `want {"path": "..."}: %w`, err)
		}
		if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(filepath.ToSlash(c.Path)+"/", "~/") {
			c.Path = home + c.Path[1:]
		}
		if !filepath.IsAbs(c.Path) {
			return api.Errorf(client.ErrInvalid, "give the whole path of a folder, and not %.200q", c.Path)
		}
		c.Path = filepath.Clean(c.Path)
		switch info, err := os.Stat(c.Path); {
		case err != nil:
			return api.Errorf(client.ErrInvalid, "%w", err)
		case !info.IsDir():
			return api.Errorf(client.ErrInvalid, "%.200q is no folder", c.Path)
		}
		return answer(w, r, c)
	}
}

// listFolders names the visible folders in one, and those that its links lead to.
func listFolders(w http.ResponseWriter, _ *http.Request, c choice) error {
	entries, err := os.ReadDir(c.Path)
	if err != nil {
		return api.Errorf(client.ErrInvalid, "%w", err)
	}
	type folder struct {
		Name string `json:"name"`
		Path string `json:"path"`
	}
	inner := []folder{}
	for _, entry := range entries {
		path, isFolder := filepath.Join(c.Path, entry.Name()), entry.IsDir()
		if entry.Type() == fs.ModeSymlink {
			target, err := os.Stat(path)
			isFolder = err == nil && target.IsDir()
		}
		if isFolder && !strings.HasPrefix(entry.Name(), ".") {
			inner = append(inner, folder{entry.Name(), path})
		}
	}
	return api.WriteJSON(w, http.StatusOK, struct {
		folder
		Parent  string   `json:"parent"`
		Folders []folder `json:"folders"`
	}{folder{filepath.Base(c.Path), c.Path}, filepath.Dir(c.Path), inner})
}

func (c choice) plan(ctx context.Context) (*publish.Plan, preview, error) {
	plan, err := publish.NewPlan(ctx, c.Path, publish.VisibleOnly)
	switch {
	case err != nil:
		return nil, preview{}, api.Errorf(client.ErrInvalid, "%w", err)
	case plan.Files > publish.MaxUploaded:
		return nil, preview{}, api.Errorf(client.ErrInvalid, "the page takes %d files at most: use `driftwood publish`", publish.MaxUploaded)
	}
	return plan, describePlan(plan, c.Path), nil
}

func showPlan(w http.ResponseWriter, r *http.Request, c choice) error {
	_, shown, err := c.plan(r.Context())
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, shown)
}

// A report is a line of the answer to a publication. The last has the key or the error.
type report struct {
	Done   int64  `json:"done"`
	Size   int64  `json:"size"`
	Key    string `json:"key,omitempty"`
	Error  string `json:"error,omitempty"`
	Status int    `json:"status,omitempty"` // that of the error
}

// publishFolder sends no file that the lecturer was not shown. It stops if the page hangs up.
func (g gateway) publishFolder(w http.ResponseWriter, r *http.Request, c choice) error {
	plan, now, err := c.plan(r.Context())
	if err != nil {
		return err
	}
	if now.Digest != c.Digest {
		return api.Errorf(client.ErrPrecondition, "the folder's files are no longer those that were shown: choose it again")
	}
	ctx, endTurn, err := g.BeginUpload(r.Context(), -1)
	if err != nil {
		return err
	}
	var done atomic.Int64
	last := make(chan report, 1)
	go func() {
		defer endTurn()
		last <- g.carryOut(ctx, plan, c, func(bytes int64, _ bool) { done.Add(bytes) })
	}()
	w.Header().Set("Content-Type", "application/jsonl")
	for lines := json.NewEncoder(w); ; {
		select {
		case outcome := <-last:
			_ = lines.Encode(outcome) // a page that has left needs no answer
			return nil
		case <-time.After(progressPeriod):
			_ = lines.Encode(report{Done: done.Load(), Size: plan.Size})
			_ = http.NewResponseController(w).Flush()
		}
	}
}

func (g gateway) carryOut(ctx context.Context, plan *publish.Plan, c choice, progress func(int64, bool)) report {
	history := publish.UserHistory()
	result, err := g.PublishFor(ctx, c.Course, true, func(ctx context.Context) (publish.Result, error) {
		return plan.Publish(ctx, g.Store, publish.Options{Earlier: history.Earlier(c.Path), Progress: progress})
	})
	if err != nil {
		status := client.StatusOf(err)
		if status == http.StatusServiceUnavailable && !errors.Is(err, client.ErrRetryLater) { // the fault is the folder's
			status = http.StatusBadRequest
		}
		return report{Error: err.Error(), Status: status}
	}
	_ = history.Record(c.Path, result.Root.Key) // or else the next edition is sent in full
	return report{Done: plan.Size, Size: plan.Size, Key: result.Root.Key.String()}
}

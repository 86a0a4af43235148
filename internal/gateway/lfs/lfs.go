// Package lfs is a Git LFS server: its batch API with the basic transfer. An object's id is its
// sha256sum, which is how Driftwood finds a file anyway, so there is no index and no notion of a repository.
//
//	git config -f .lfsconfig lfs.url http://127.0.0.1:7470/lfs
package lfs

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/memo"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

const (
	mediaType = "application/vnd.git-lfs+json"
	// maxBatch has room for maxObjects. git-lfs asks about 100 at a time.
	maxBatch, maxObjects = 1 << 20, 10_000
	// maxChecks is how many objects of a batch are looked for at once, and maxAllChecks of all batches.
	maxChecks, maxAllChecks = 64, 256
	// maxDoubts leaves git-lfs some of its tries for the rest of a batch, if an object in it is lost.
	maxDoubts = 5
	// git-lfs hangs up after 30 s of silence. An answer that waits for proofs sends a space at each heartbeat.
	maxSilence, heartbeat = 25 * time.Second, 2 * time.Second
	// checkTime is how long a push looks for its objects. It asks for those that are still in doubt.
	checkTime = 5 * time.Second
	// maxProofs is how many objects of a batch are hashed at once, and proofTries how often one may be out of reach: for four minutes or so.
	maxProofs, proofTries = 4, 16
)

var errTooSlow = api.Errorf(client.ErrRetryLater, "the object is still being looked for, or checked against its sum")

// Register adds /lfs/ to server.
func Register(server *api.Server, courses *files.Courses) {
	g := gateway{server: server, courses: courses, held: newHeld(courses.Scratch), doubts: memo.New[blob.Key, int](maxObjects, 5*time.Minute), checks: semaphore.NewWeighted(maxAllChecks)}
	g.spooled, g.sending = new(sync.Map), semaphore.NewWeighted(maxSending)
	server.WordRefusals("/lfs/", writeRefusal)
	server.Query("POST /lfs/objects/batch", g.batch) // a download begins with it too
	server.Call("PUT /lfs/objects/{oid}", g.upload)
	server.Call("GET /lfs/objects/{oid}", g.download)
}

type gateway struct {
	server  *api.Server
	courses *files.Courses
	held    *held
	doubts  *memo.Table[blob.Key, int] // how many batches an object has held up
	checks  *semaphore.Weighted
	spooled *sync.Map // the *spooled that are under way, by their sums
	sending *semaphore.Weighted
}

type batchMessage struct {
	Operation string   `json:"operation,omitempty"`
	Transfers []string `json:"transfers,omitempty"`
	HashAlgo  string   `json:"hash_algo,omitempty"`
	Objects   []object `json:"objects"`
}

type object struct {
	OID     string            `json:"oid"`
	Size    int64             `json:"size"`
	Actions map[string]action `json:"actions,omitempty"`
	Error   *refusal          `json:"error,omitempty"`

	isHearsay bool // only a hint says that it is stored
}

func (o *object) refuse(err error) {
	o.Actions, o.Error = nil, &refusal{client.StatusOf(err), err.Error()}
}

type action struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
}

type refusal struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"message"`
}

// batch offers for download only what has three copies that are kept for ever: `git lfs prune --verify-remote` asks just as a pull does, and deletes what is offered.
func (g gateway) batch(w http.ResponseWriter, r *http.Request) error {
	if err := api.TakeRoomForBody(r, maxBatch); err != nil {
		return err
	}
	var request batchMessage
	if err := json.NewDecoder(io.LimitReader(r.Body, maxBatch)).Decode(&request); err != nil {
		return api.Errorf(client.ErrInvalid, "this is no batch request: %w", err)
	}
	if request.Operation != "upload" && request.Operation != "download" {
		return api.Errorf(client.ErrInvalid, "the operation must be upload or download")
	}
	if len(request.Transfers) > 0 && !slices.Contains(request.Transfers, "basic") {
		return api.Errorf(client.ErrInvalid, "this server has only the basic transfer: offer that too")
	}
	if request.HashAlgo != "" && request.HashAlgo != "sha256" {
		return api.Errorf(client.ErrConflict, "objects are named by sha256 alone")
	}
	if len(request.Objects) > maxObjects {
		return api.Errorf(client.ErrTooLarge, "ask about %d objects at most", maxObjects)
	}
	if request.Operation == "upload" {
		if err := g.admitUpload(r); err != nil {
			return err
		}
	}
	objects := make([]object, len(request.Objects))
	for i, asked := range request.Objects {
		objects[i] = object{OID: asked.OID, Size: asked.Size}
		if _, err := blob.ParseKey(asked.OID); err != nil {
			objects[i].Error = &refusal{http.StatusUnprocessableEntity, err.Error()}
		} else if asked.Size < 0 {
			objects[i].Error = &refusal{http.StatusUnprocessableEntity, "an object's size cannot be negative"}
		} else {
			objects[i].Actions = map[string]action{request.Operation: actionFor(r, asked.OID)}
		}
	}
	finish := g.skipStored
	if request.Operation == "download" {
		r, finish = r.WithContext(course.OnlyLasting(r.Context())), g.refuseFalse
		if err := g.refuseAbsent(r.Context(), objects); err != nil {
			return err
		}
	}
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold the heartbeats back
	due.Met(r.Context())
	withHeartbeat(w, func() { finish(r.Context(), objects) })
	_ = json.NewEncoder(w).Encode(batchMessage{HashAlgo: "sha256", Objects: objects}) // it fails only if the client has left
	return nil
}

// admitUpload refuses at once what each upload would be refused for, since git-lfs retries those.
func (g gateway) admitUpload(r *http.Request) error {
	if !g.courses.MayPublish {
		return api.Errorf(client.ErrForbidden, "this node's credential may only read: push through a node that may publish")
	}
	return g.server.AdmitChange(r)
}

// refuseAbsent takes back the offer of each object that cannot be shown to be stored. git-lfs does not ask again
// for one that is refused, so a doubt that may pass is at first the whole batch's.
func (g gateway) refuseAbsent(ctx context.Context, objects []object) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxSilence, errTooSlow)
	defer cancel()
	var checks errgroup.Group
	var doubts atomic.Int64
	var isFresh atomic.Bool
	checks.SetLimit(maxChecks)
	for i, o := range objects {
		if oid, err := blob.ParseKey(o.OID); err == nil {
			if g.checks.Acquire(ctx, 1) != nil {
				isFresh.Store(true)
				doubts.Add(int64(len(objects) - i))
				break
			}
			checks.Go(func() error {
				defer g.checks.Release(1)
				sure, err := g.courses.Library.CheckStored(ctx, oid, o.Size)
				if objects[i].isHearsay = err == nil && !sure; err == nil {
					g.doubts.Forget(oid)
				} else {
					objects[i].refuse(err)
					if client.StatusOf(err) == http.StatusServiceUnavailable && !errors.Is(err, client.ErrGap) && !errors.Is(err, client.ErrFreed) {
						times, _ := g.doubts.Get(oid)
						if doubts.Add(1); times < maxDoubts {
							isFresh.Store(true)
						}
						g.doubts.Put(oid, times+1, 1)
					}
				}
				return nil
			})
		}
	}
	_ = checks.Wait() // none fails
	if isFresh.Load() || len(objects) > 0 && doubts.Load() == int64(len(objects)) {
		return api.Errorf(client.ErrRetryLater, "cannot tell yet whether %d of the objects are stored", doubts.Load())
	}
	return nil
}

// refuseFalse takes back the offer of each object whose hints do not lead safely to its bytes.
func (g gateway) refuseFalse(ctx context.Context, objects []object) {
	var proofs errgroup.Group
	proofs.SetLimit(maxProofs)
	var isHopeless atomic.Bool // or each lost object would take as long
	for i, o := range objects {
		if oid, _ := blob.ParseKey(o.OID); o.isHearsay {
			proofs.Go(func() error {
				if !isHopeless.Load() {
					g.hold(ctx, oid, o.Size)
				}
				if err := g.prove(ctx, oid, &isHopeless); err != nil {
					objects[i].refuse(err)
				}
				return nil
			})
		}
	}
	_ = proofs.Wait() // none fails
}

// hold spares most objects the rest of prove, and their second crossing. Whatever goes wrong here, prove finds out again.
func (g gateway) hold(ctx context.Context, oid blob.Key, size int64) {
	if file, ok := g.courses.Library.Undisputed(ctx, oid); ok && file.Size == size {
		_ = g.held.add(ctx, g.courses.Library, file)
	}
}

// prove tries again by itself, since it is too late to have git-lfs do so.
func (g gateway) prove(ctx context.Context, oid blob.Key, isHopeless *atomic.Bool) error {
	for tries := 0; ctx.Err() == nil; time.Sleep(heartbeat) {
		file, err := g.courses.Library.OpenBytes(ctx, oid)
		if err == nil {
			_, err = client.Retry(ctx, heartbeat, func() (any, error) { return nil, g.courses.Library.CheckAnySafe(ctx, file) })
			return err
		}
		if !errors.Is(err, course.ErrProofsBusy) {
			tries++
		}
		if !errors.Is(err, client.ErrRetryLater) || errors.Is(err, client.ErrFreed) {
			return err
		}
		if tries == proofTries || tries > 0 && isHopeless.Load() {
			isHopeless.Store(true)
			return err
		}
	}
	return context.Cause(ctx)
}

// withHeartbeat begins a JSON answer with spaces for as long as work takes.
func withHeartbeat(w http.ResponseWriter, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(heartbeat):
			_, _ = io.WriteString(w, " ") // a client that has left ends the work through its context
			_ = http.NewResponseController(w).Flush()
		}
	}
}

func isGitLFS(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "git-lfs/") }

func (g gateway) download(w http.ResponseWriter, r *http.Request) error {
	oid, err := blob.ParseKey(r.PathValue("oid"))
	if err != nil {
		return api.Errorf(client.ErrInvalid, "%w", err)
	}
	ctx := r.Context()
	if isGitLFS(r) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, maxSilence, errTooSlow)
		defer cancel()
	}
	open := g.courses.Library.OpenBytes
	if isPlainDownload(r) {
		open = g.courses.Library.OpenLikely
	}
	file, err := open(ctx, oid)
	if err != nil {
		return err
	}
	local, done := g.held.take(oid)
	defer done()
	g.courses.ServeFile(w, r, files.Found{Entry: file, Local: local})
	return nil
}

// isPlainDownload reports whether the answer will be the whole object, whose end can wait for its sum.
func isPlainDownload(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Range") == "" && r.Header.Get("If-None-Match") == ""
}

// writeRefusal words an error as git-lfs reads it, and as the API's other clients do.
func writeRefusal(w http.ResponseWriter, err error) {
	status := client.StatusOf(err)
	switch status {
	case http.StatusServiceUnavailable:
		status = http.StatusTooManyRequests // the status for which git-lfs heeds Retry-After
		w.Header().Set("Retry-After", "2")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", api.TokenPrompt)
	}
	w.Header().Set("Content-Type", mediaType)
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"message": err.Error(), "error": err.Error()}) // it fails only if the client has left
}

// actionFor hands the client's token back with the link, since git-lfs would not send it there.
// But only into a link with TLS: a proxy may have taken that off without saying so.
func actionFor(r *http.Request, oid string) action {
	a := action{Href: api.BaseURL(r) + "/lfs/objects/" + oid}
	if token := r.Header.Get("Authorization"); token != "" && strings.HasPrefix(a.Href, "https:") {
		a.Header = map[string]string{"Authorization": token}
	}
	return a
}

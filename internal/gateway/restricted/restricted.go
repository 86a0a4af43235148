// Package restricted decides for whom a node decrypts, and has the calls by which a lecturer restricts a course.
// No private key leaves the node: a command is given only the secret of one tree, or of one course that it publishes.
package restricted

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/login"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

const (
	// An edition stays unlocked for longer than a lecture lasts, so that no seek waits for its opener.
	rememberedEditions, rememberedFor = 1024, 3 * time.Hour
	// A tree's top is got beside the opener, unless it is so large that it would hold that up.
	largestEarlyTop, earlyTopLimit = 64 << 10, 10 * time.Second
)

const (
	errVisitor   restrict.Refusal = "this course is restricted to its class, and never opens on this site: open it in Driftwood on your own machine"
	errOtherUser restrict.Refusal = "this course is restricted, and this node is another user's: run a node of your own, or use the course's code"
)

// Node is what the gateway needs besides the courses.
type Node interface {
	Doors() member.Doors
	NetworkTime() time.Time
	// HasKey reports whether a member still signs with a key: it is not revoked, and its key has not been replaced by another.
	HasKey(ring.ID, member.PublicKey) bool
}

// Gateway is safe for concurrent use.
type Gateway struct {
	node    Node
	courses *files.Courses
	reader  atomic.Pointer[reader]
	// steps make the envelopes with which courses go back, and leave them in outcomes.
	steps    *course.Jobs[step]
	outcomes *memo.Table[step, outcome]
}

// A reader is a credential, and the editions that were opened while the node had it.
type reader struct {
	member.Credential
	unlock   course.Unlock
	unlocked *memo.Table[unlocking, manifest.Entry]
}

type unlocking struct {
	edition blob.Key
	code    names.Code // empty for the node's own user
	course  string     // empty if it was asked for by key
}

// New has the courses' library open restricted editions, and their registry name them.
func New(node Node, courses *files.Courses, self member.Credential) *Gateway {
	g := &Gateway{node: node, courses: courses, steps: course.NewJobs[step](), outcomes: memo.New[step, outcome](rememberedEditions, rememberedFor)}
	g.Use(self)
	courses.Library.Unlock, courses.Names().Envelopes = g.unlockForCaller, g
	return g
}

// Use takes up the credential that a renewal or a login has left. Another person may have signed in, so all is locked again.
func (g *Gateway) Use(self member.Credential) {
	g.reader.Store(&reader{self, restrict.Unlock(self), memo.New[unlocking, manifest.Entry](rememberedEditions, rememberedFor)})
}

// Unlock opens an edition with the node's own keys, for work that is not done for a request. It reads the opener each time.
func (g *Gateway) Unlock(ctx context.Context, library *course.Library, edition manifest.Entry) (manifest.Entry, error) {
	return g.reader.Load().unlock(ctx, library, edition)
}

// unlockForCaller serves the node's own user, and whoever brings the code. It never serves the public site, where a code would travel to a stranger's machine.
func (g *Gateway) unlockForCaller(ctx context.Context, library *course.Library, edition manifest.Entry) (manifest.Entry, error) {
	self := g.reader.Load()
	code, isVisitor := files.Caller(ctx)
	unlock := self.unlock
	switch {
	case isVisitor:
		return manifest.Entry{}, errVisitor
	case code != "":
		unlock = restrict.UnlockByCode(code)
	case !login.IsOwn(ctx):
		return manifest.Entry{}, errOtherUser
	}
	asked := unlocking{edition.Key, code, restrict.CourseAsked(ctx)}
	if top, ok := self.unlocked.Get(asked); ok {
		return top, nil
	}
	go getTop(context.WithoutCancel(ctx), library, edition)
	top, err := unlock(ctx, library, edition)
	if err == nil {
		self.unlocked.Put(asked, top, 1)
	}
	return top, err
}

// getTop brings the next blob that a reader will need into the node's cache, which saves a lecture's start one get in turn.
func getTop(ctx context.Context, library *course.Library, edition manifest.Entry) {
	ctx, cancel := context.WithTimeout(ctx, earlyTopLimit)
	defer cancel()
	if envelope, err := restrict.Read(ctx, library, edition); err == nil && envelope.Top().Size <= largestEarlyTop {
		_, _ = library.Read(ctx, course.Span{Key: envelope.Top().Key, Size: envelope.Top().Size}) // the reader will meet any failure
	}
}

// Register adds the calls to the node's own API.
func (g *Gateway) Register(server *api.Server) {
	own := func(pattern string, answer func(*http.Request) (any, error)) {
		server.Query(pattern, func(w http.ResponseWriter, r *http.Request) error {
			if err := server.AdmitChange(r); err != nil {
				return err
			}
			result, err := answer(r)
			if err != nil {
				return err
			}
			return api.WriteJSON(w, http.StatusOK, result)
		})
	}
	own("GET /v1/reader", g.describeReader)
	own("GET /v1/courses/{name}/readers", g.class)
	own("POST /v1/courses/{name}/restriction", g.prepare)
	own("POST /v1/courses/{name}/enclosure", g.enclose)
	server.Call("GET /v1/unlocked/{ref}", g.serveUnlocked)
}

func (g *Gateway) describeReader(*http.Request) (any, error) {
	self := g.reader.Load()
	answer := client.Reader{Key: member.ReaderKeyOf(self.MachineKey()).String()}
	if len(self.LoginKeys) > 0 {
		answer.Name = self.Login().Name
	}
	return answer, nil
}

// serveUnlocked lets a command decrypt what the node would decrypt for it.
func (g *Gateway) serveUnlocked(w http.ResponseWriter, r *http.Request) error {
	ctx, ref := files.WithCode(r.Context(), r.PathValue("ref"))
	key, err := blob.ParseKey(ref)
	if err != nil {
		return api.Errorf(client.ErrInvalid, "%w", err)
	}
	top, err := g.courses.Library.Enter(ctx, key)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, map[string]string{"top": restrict.EncodeEntry(top)})
}

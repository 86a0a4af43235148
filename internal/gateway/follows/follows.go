// Package follows joins package follow to a node: to its disk, to its gets, and to the calls under /v1/follows.
package follows

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/follow"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
)

// Host is the node.
type Host interface {
	api.Node
	// Follows is told where the courses and their notes' proofs are, since a lab machine lends them to its campus, and whom to tell of takedowns.
	Follows(folder *pinned.Folder, ban func([]blob.Key), proofs func(blob.Label) map[blob.Key][]byte)
	// Prove asks a note's keepers for its countersignatures.
	Prove(ctx context.Context, note blob.Key) ([]byte, error)
	// FollowedIsTakenDown is TakenDown for a key of theirs, and waits only briefly where nobody answers.
	FollowedIsTakenDown(ctx context.Context, key blob.Key) (bool, error)
	// ReadFollowed counts a get that they have answered.
	ReadFollowed(bytes int64)
}

// Start has follower keep its courses in fsys, until ctx ends. After an error it runs all the same, without those that it had.
func Start(ctx context.Context, node Host, follower *follow.Follower, fsys vfs.FS, store course.Store, registry *names.Registry, unlock course.Unlock) error {
	folder, sets, err := pinned.Open(fsys)
	if err != nil {
		err = fmt.Errorf("cannot open the followed courses: %w", err)
	}
	node.Follows(folder, follower.Ban, follower.Proofs)
	var shelves []follow.Shelf
	for _, set := range sets {
		shelves = append(shelves, set)
	}
	newShelf := func(name string) (follow.Shelf, error) { return folder.Create(name) }
	follower.Start(ctx, follow.Config{Store: store, Names: registry, NewShelf: newShelf, Prove: node.Prove, Unlock: unlock}, shelves)
	return err
}

// Before returns a node whose gets try the followed courses first. So every gateway and command works with no network.
// Its other gets go before those that fetch such courses.
func Before(node Host, follower *follow.Follower) api.Node { return followingNode{node, follower} }

type followingNode struct {
	Host
	follower *follow.Follower
}

func (n followingNode) Get(ctx context.Context, key blob.Key) (api.Fetched, error) {
	body, err := n.follower.Open(ctx, key)
	if body == nil && err == nil {
		defer n.follower.Yield(ctx)()
		return n.Host.Get(ctx, key)
	}
	if sized, ok := body.(interface{ Size() int64 }); ok {
		n.ReadFollowed(sized.Size())
	}
	lent, isLent := body.(shelved)
	if isLent && !lent.InMemory() {
		body = &resumer{ReadSeekCloser: body, Proven: lent, anew: func() (api.Fetched, error) { return n.Host.Get(due.Without(context.WithoutCancel(ctx)), key) }}
	}
	if isLent {
		body = watched{body, lent, course.NewVigil(func() error { return n.checkTakedown(due.Without(ctx), key) })}
	}
	return api.Fetched{Body: body}, err
}

func (n followingNode) checkTakedown(ctx context.Context, key blob.Key) error {
	isDown, err := n.FollowedIsTakenDown(ctx, key)
	if isDown {
		return client.ErrGone
	}
	return err
}

// watched ends an answer whose blob is taken down while it is being sent.
type watched struct {
	io.ReadSeekCloser
	course.Proven
	vigil *course.Vigil
}

func (w watched) Read(p []byte) (int, error) {
	if err := w.vigil.Err(); err != nil {
		return 0, err
	}
	return w.ReadSeekCloser.Read(p)
}

func (n followingNode) TakenDown(ctx context.Context, key blob.Key) (bool, error) {
	if key.IsOfNothing() { // every empty file is that blob, so no takedown binds it, and no shelf has it
		return false, nil
	}
	if n.follower.Keeps(course.BlobAskedAbout(ctx, key)) {
		return n.FollowedIsTakenDown(ctx, key)
	}
	return n.Host.TakenDown(ctx, key)
}

// Register adds /v1/follows to server. What somebody follows is private, so even reading it is for the node's own user.
func Register(server *api.Server, follower *follow.Follower) {
	call := func(pattern string, status int, answer func(ctx context.Context, ref string) (any, error)) {
		server.Query(pattern, func(w http.ResponseWriter, r *http.Request) error {
			if err := server.AdmitChange(r); err != nil {
				return err
			}
			ref := r.PathValue("ref")
			if strings.Contains(ref, "/") {
				return api.Errorf(client.ErrInvalid, "%.90q is no course's name: leave the slash before a path unescaped", ref)
			}
			result, err := answer(r.Context(), ref+"/"+r.PathValue("path"))
			if err != nil {
				return err
			}
			return api.WriteJSON(w, status, result)
		})
	}
	call("GET /v1/follows", http.StatusOK, func(context.Context, string) (any, error) { return follower.List(), nil })
	for _, path := range []string{"/v1/follows/{ref}", "/v1/follows/{ref}/{path...}"} {
		call("GET "+path, http.StatusOK, func(_ context.Context, ref string) (any, error) { return follower.Describe(ref) })
		call("PUT "+path, http.StatusAccepted, func(ctx context.Context, ref string) (any, error) { return follower.Follow(ctx, ref) })
		call("DELETE "+path, http.StatusOK, func(ctx context.Context, ref string) (any, error) { return follower.Unfollow(ctx, ref) })
	}
}

package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

// listSlack ends a listing this long before its caller would give it up, and lose what it has heard.
const listSlack = 200 * time.Millisecond

var errNotANote = api.Errorf(client.ErrNotFound, "that is a blob's key, and no note's: get it from /v1/blobs/")

// Notes implements api.Node.
func (n *Node) Notes(ctx context.Context, from blob.Key) (keys []blob.Key, complete bool, err error) {
	page, err := n.List(ctx, from)
	return page.Keys, page.Complete, err
}

// List implements api.Lister.
func (n *Node) List(ctx context.Context, from blob.Key) (api.Page, error) {
	rumoured, _ := ctx.Value(eagerKey{}).(func(blob.Key))
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	if n.needsSite(ctx) {
		return n.listAtSite(ctx, from)
	}
	if err := n.catchUp(ctx); err != nil { // the caller will judge the notes by the orders
		return api.Page{}, err
	}
	deadline, _ := ctx.Deadline()
	page, err := await(ctx, n, func(now peer.Time, answer func(api.Page, error)) {
		n.core.Storage.Blobs.ListEagerly(now, from, time.Until(deadline)-listSlack, rumoured, func(now peer.Time, page blobs.Page, err error) {
			var authors []ring.ID
			for _, key := range page.Keys {
				authors = append(authors, key.Author())
			}
			n.core.CatchUpOnMembers(now, authors, func(_ peer.Time, behind error) { answer(api.Page(page), cmp.Or(err, behind)) })
		})
	})
	page.Gap = explain(page.Gap)
	return page, explain(err)
}

// NoteChange lets the node's next few calls go before the readers of the course that its user is changing.
func (n *Node) NoteChange() { n.loop.enter(n.core.Storage.Blobs.Door.Precedence.Begin) }

type eagerKey struct{}

// Eagerly has a listing pass on its first note's key once one keeper has named it, and not only when the slowest has answered.
// rumoured must not block.
func Eagerly(ctx context.Context, rumoured func(blob.Key)) context.Context {
	return context.WithValue(ctx, eagerKey{}, rumoured)
}

// Prove implements follows.Host.
func (n *Node) Prove(ctx context.Context, note blob.Key) ([]byte, error) {
	return await(ctx, n, func(now peer.Time, answer func([]byte, error)) {
		n.core.Storage.Blobs.Prove(now, note, func(_ peer.Time, proof string, err error) { answer([]byte(proof), err) })
	})
}

// ReadNote implements api.Node.
func (n *Node) ReadNote(ctx context.Context, key blob.Key) ([]byte, error) {
	body, _, err := n.obtain(ctx, key)
	if err != nil {
		return nil, explain(err)
	}
	defer body.Close()
	if body.Sum() == key {
		return nil, errNotANote
	}
	var note bytes.Buffer
	_, err = body.WriteTo(&note)
	text, _ := blob.NoteText(note.Bytes()) // what matches a key without hashing to it is a note
	return text, err
}

// TakenDown implements api.Node.
func (n *Node) TakenDown(ctx context.Context, key blob.Key) (bool, error) {
	err := n.catchUpOn(ctx, key)
	if errors.Is(err, env.ErrGone) {
		return true, nil
	}
	return n.shelf.IsBanned(key), err
}

// HasTakedownOf implements names.Node.
func (n *Node) HasTakedownOf(stub blob.Key) (has, isSure bool) {
	n.loop.enter(func(now peer.Time) {
		has, isSure = n.bannedStubs[stub], n.core.Orders.HasAll(now) || n.core.Orders.Offline(now)
	})
	return has, isSure
}

// RevokedAt is when the authority first expelled a member, or the zero time. A node that is catching up knows that of the authors that it has listed.
func (n *Node) RevokedAt(id ring.ID) (at time.Time) {
	n.loop.enter(func(peer.Time) { at = n.core.Orders.RevokedAt(id) })
	return at
}

// LastWriteOff is when the authority last gave machines up for lost, or the zero time.
func (n *Node) LastWriteOff() (at time.Time) {
	n.loop.enter(func(peer.Time) {
		for _, order := range n.core.Orders.General() {
			if order.Kind == member.LegacyWriteOff || order.Kind == member.WriteOff {
				at = order.Time()
			}
		}
	})
	return at
}

// NetworkTime is the time by the clocks of most members that have called lately, or else by this node's.
func (n *Node) NetworkTime() time.Time {
	var ahead time.Duration
	n.loop.enter(func(peer.Time) { ahead = n.core.Link.Stats().ClockAhead })
	if ahead.Abs() <= clockSlack {
		return time.Now()
	}
	return time.Now().Add(-ahead)
}

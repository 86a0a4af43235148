package node

import (
	"context"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/freeing"
	"driftwood/internal/tag"
)

// Release signs that a course's stamps below some number are dead, and sends that to all keepers. It may be repeated.
// Its caller must first have tagged every blob that the course still needs.
func (n *Node) Release(ctx context.Context, course tag.Course, below tag.Stamp) (client.Released, error) {
	if self := n.config.Credential; course.Owner != self.ID || !self.MayPublish || !tag.IsTitle(course.Title) {
		return client.Released{}, api.Errorf(client.ErrForbidden, "only the owner of %v can release its space", course)
	}
	return await(ctx, n, func(now peer.Time, answer func(client.Released, error)) {
		release := n.core.Link.Credential.Release(course.Title, below, n.core.Link.Wall(now))
		n.core.CatchUp(now, func(now peer.Time, err error) {
			if err != nil {
				answer(client.Released{}, err)
				return
			}
			n.core.Storage.Freeing.Send(now, release, func(_ peer.Time, keepers, stored int, err error) {
				answer(client.Released{Keepers: keepers, Stored: stored}, err)
			})
		})
	})
}

// IsClosed is names.Config.Closed. It waits only on a node that is catching up with the orders.
func (n *Node) IsClosed(ctx context.Context, course tag.Course) (isClosed bool, lastOrder uint32, _ error) {
	last, err := await(ctx, n, func(now peer.Time, answer func(tag.Closure, error)) {
		n.core.CatchUpOnMembers(now, []ring.ID{course.Owner}, func(_ peer.Time, err error) { answer(n.core.Storage.Freeing.LastClosure(course), err) })
	})
	return last.Number > 0 && !last.Undone, last.Number, err
}

// Pending tells what is about to be freed, and when.
func (n *Node) Pending(ctx context.Context, query client.PendingQuery) (client.Pending, error) {
	q, owner := freeing.Question{Warrant: query.Warrant}, n.config.Credential.ID
	if query.Course != "" {
		title, id, _ := strings.Cut(query.Course, "@")
		var err error
		if owner, err = ring.ParseID(id); err != nil || title != "" && !tag.IsTitle(title) {
			return client.Pending{}, api.Errorf(client.ErrInvalid, "%.100q is no course's full name", query.Course)
		}
		q.Course = tag.Course{Owner: owner, Title: title}
	}
	if len(q.Warrant) > 0 {
		if err := n.checkWarrant(ctx, q.Warrant); err != nil {
			return client.Pending{}, err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Pending, error)) {
		n.core.CatchUpOnMembers(now, []ring.ID{owner}, func(now peer.Time, err error) {
			if err != nil {
				answer(client.Pending{}, err)
				return
			}
			n.core.Storage.Freeing.Pending(now, q, func(_ peer.Time, found freeing.Pending, err error) { answer(n.describePending(found), err) })
		})
	})
}

// describePending runs inside loop.enter.
func (n *Node) describePending(found freeing.Pending) client.Pending {
	seconds := func(d time.Duration) int64 { return int64((max(d, 0) + time.Second - 1) / time.Second) }
	wait := n.core.Storage.Freeing.Wait().Length
	all := client.Pending{WaitSeconds: seconds(wait), LastOrder: n.core.Storage.Freeing.LastOrder(), Waiting: found.Waiting, Retirements: []client.Retirement{}}
	all.OldWaitSeconds = seconds(n.core.Storage.Freeing.UnheededWait())
	for _, r := range found.Retirements {
		all.Retirements = append(all.Retirements, client.Retirement{
			Name: r.Course.String(), Below: uint32(r.Below), ByOperator: r.Below == 0, Signed: time.UnixMilli(r.Signed).UTC(), LeftSeconds: seconds(wait - r.Age),
		})
	}
	return all
}

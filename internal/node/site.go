package node

import (
	"context"
	"errors"
	"io"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/node/shelf"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// This file has a node's two parts in package site: it reads through a public site while it hears no other node, or it is behind one.

// sitePatience is a little over what a node that has started or woken takes to find that nobody answers.
const sitePatience = 3200 * time.Millisecond

// siteHeadStart is when a read that has heard no node begins to find out whether the site answers.
const siteHeadStart = 600 * time.Millisecond

// needsSite reports whether a read is to go through the public site.
func (n *Node) needsSite(ctx context.Context) bool {
	if n.site == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sitePatience)
	defer cancel()
	if !n.siteIsInReach() { // or a followed file would wait for the nodes, and then as long again for the site
		defer time.AfterFunc(siteHeadStart, func() { n.site.Probe(n.stopping, blob.KeyOf(nil)) }).Stop()
	}
	isAlone := make(chan bool, 1)
	err := n.pollUntil(ctx, func(now peer.Time) bool {
		alone := n.hearsNobody(now)
		isKnown := alone || n.core.Orders.Briefed(now)
		if isKnown {
			isAlone <- alone
		}
		return isKnown
	})
	return err == nil && <-isAlone
}

// siteRules is the site's word on whether a key is taken down, in place of this node's own orders, which may be old.
// What is on this machine may do without. So a site whose last call failed is waited for only briefly, and for a followed key
// so is any that has not answered lately.
func (n *Node) siteRules(ctx context.Context, key blob.Key, isFollowed bool) (isDown, isKnown bool) {
	if n.site == nil {
		return false, false
	} else if n.site.SaidIsDown(key) {
		return true, true
	} else if !n.needsSite(ctx) {
		return false, false
	}
	if inReach, failure := n.site.InReach(); failure != nil || isFollowed && !inReach {
		if n.site.Probe(n.stopping, key); !n.siteIsInReach() {
			return false, false
		}
	}
	err := n.site.Check(ctx, key)
	isDown = errors.Is(err, client.ErrGone)
	return isDown, isDown || err == nil
}

func (n *Node) siteIsInReach() (inReach bool) {
	if n.site != nil {
		inReach, _ = n.site.InReach()
	}
	return inReach
}

// fetchFromSite checks a body against its key, and caches it like any other.
func (n *Node) fetchFromSite(ctx context.Context, key blob.Key) (handle *shelf.Handle, how api.Fetched, err error) {
	if n.shelf.IsBanned(key) {
		return nil, how, env.ErrGone
	}
	began := time.Now()
	err = n.site.Body(ctx, key, func(source io.Reader, size int64) error {
		w, err := n.folder.spool.Create(size)
		if err != nil {
			return err
		}
		defer w.Abort()
		if _, err := w.ReadFrom(source); err != nil {
			return err
		}
		body, err := w.FinishAs(key)
		if err == nil {
			n.counts.networkGets.Add(1)
			n.counts.origins.elsewhere.Add(body.Size())
			handle = n.shelf.Adopt(key, body)
		}
		return err
	})
	return handle, api.Fetched{Hops: 1, Steps: []api.Step{{Name: "transfer", Took: time.Since(began)}}}, err
}

// listAtSite never has a complete page.
func (n *Node) listAtSite(ctx context.Context, from blob.Key) (api.Page, error) {
	keys, err := n.site.Notes(ctx, from)
	return api.Page{Keys: keys, Doubt: "this node reaches no other, and reads through " + n.site.URL}, err
}

// aloneAdvice is for a node that no member answers.
func (n *Node) aloneAdvice() string {
	const advice = "check the network, the --join addresses, and that UDP may leave this machine"
	if n.site == nil {
		return "no member answers: " + advice + "; where only HTTPS may, set public-url to the consortium's site"
	}
	if _, failure := n.site.InReach(); failure != nil {
		return "no member answers, nor does " + n.site.URL + " (" + failure.Error() + "): " + advice
	}
	return "no member answers, so this node reads through " + n.site.URL + ", and can neither publish nor confirm a name: for those, " + advice
}

// Credential implements site.Judge.
func (n *Node) Credential() (own member.Credential) {
	n.loop.enter(func(peer.Time) { own = n.core.Link.Credential })
	return own
}

// Refuses implements site.Judge.
func (n *Node) Refuses(c member.Certificate) (err error) {
	n.loop.enter(func(now peer.Time) {
		if refusal := n.core.Link.Judge(now, c); refusal != 0 {
			err = api.Errorf(client.ErrForbidden, "%w", refusal)
		}
	})
	return err
}

// Admit implements site.Host.
func (n *Node) Admit(ctx context.Context, asker member.Certificate) error {
	_, err := await(ctx, n, func(now peer.Time, done func(peer.Time, error)) {
		n.core.CatchUpOnMembers(now, []ring.ID{asker.ID}, done)
	})
	if err != nil {
		return err
	}
	return n.Refuses(asker)
}

// Body implements site.Host.
func (n *Node) Body(ctx context.Context, key blob.Key) (io.ReadCloser, int64, error) {
	body, _, err := n.obtain(ctx, key)
	if err != nil {
		return nil, 0, explain(err)
	}
	again := n.newResumer(ctx, key, body)
	lent, err := n.serveAs(ctx, body.Sum(), body.Body, again, again)
	return lent, body.Size(), err
}

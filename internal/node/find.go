package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica"
	"driftwood/internal/replica/placement"
)

// notesAtOnce is how many notes of a label are fetched side by side.
const notesAtOnce = 32

var errNoRoute = errors.New("the lookup got no answer in time: retry in a moment")

// Lookup implements api.Node.
func (n *Node) Lookup(ctx context.Context, key blob.Key) (client.Route, error) {
	return await(ctx, n, func(now peer.Time, answer func(client.Route, error)) {
		n.overlay.Lookup(now, key.Position(), false, func(_ peer.Time, found peer.Found) {
			if found.OK {
				answer(client.Route{Owner: n.describe(found.Owner), Hops: found.Hops}, nil)
			} else {
				answer(client.Route{}, errNoRoute)
			}
		})
	})
}

// Where implements api.Node.
func (n *Node) Where(ctx context.Context, key blob.Key) (client.Placement, error) {
	return await(ctx, n, func(now peer.Time, answer func(client.Placement, error)) {
		// Holders do not tell their roles, but the window has those of all that are still keepers.
		n.overlay.Lookup(now, placement.SliceOf(key).Start(), true, func(now peer.Time, found peer.Found) {
			n.replica.Where(now, key, func(_ peer.Time, holders []replica.Holder, err error) {
				answer(describeHolders(key, holders, found.Window), explain(err))
			})
		})
	})
}

func describeHolders(key blob.Key, holders []replica.Holder, window []peer.Info) client.Placement {
	described := client.Placement{Key: key.String(), Holders: []client.Peer{}}
	for _, h := range holders {
		holder := client.Peer{ID: h.ID.String(), Addr: h.Addr.String(), Campus: h.CampusName}
		if i := slices.IndexFunc(window, func(k peer.Info) bool { return k.ID == h.ID }); i >= 0 {
			holder.Addr, holder.Keeper, holder.Stable = window[i].Addr.String(), true, window[i].Stable
		}
		described.Size, described.Holders = h.Size, append(described.Holders, holder)
	}
	return described
}

// Notes implements api.Node.
func (n *Node) Notes(ctx context.Context, label blob.Label) ([][]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerLimit, errTooSlow)
	defer cancel()
	keys, err := await(ctx, n, func(now peer.Time, answer func([]blob.Key, error)) {
		n.replica.Notes(now, label.FirstKey(0), func(_ peer.Time, keys []blob.Key, complete bool, err error) {
			if err == nil && (!complete || len(keys) == blob.NotesPerPage) {
				err = errors.New("not all of the label's notes can be listed: retry in a moment")
			}
			answer(keys, err)
		})
	})
	if err != nil {
		return nil, explain(err)
	}
	bodies := make([]bytes.Buffer, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(notesAtOnce)
	for i, key := range keys {
		group.Go(func() error { return n.readNote(ctx, key, &bodies[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("one of the label's %d notes cannot be read just now: %w", len(keys), err)
	}
	texts := make([][]byte, 0, len(keys))
	for _, body := range bodies {
		if text, ok := blob.NoteText(body.Bytes()); ok {
			texts = append(texts, text)
		}
	}
	return texts, nil
}

// readNote reads nothing if the note was taken down, or its put never finished.
func (n *Node) readNote(ctx context.Context, key blob.Key, into *bytes.Buffer) error {
	body, _, err := n.obtain(ctx, key)
	if errors.Is(err, replica.ErrGone) || errors.Is(err, replica.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer body.Close()
	if body.Size() <= blob.MaxNoteSize {
		_, err = body.WriteTo(into)
	}
	return err
}

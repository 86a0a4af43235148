package node

import (
	"bytes"
	"context"
	"errors"
	"io"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/tag"
)

// maxPuts bounds the puts at once, however small. The spool bounds their bytes.
const maxPuts = 512

var errMayNotPublish = api.Errorf(client.ErrForbidden, "this node's credential may only read: ask the network's operator for a publisher's")

// Put implements api.Node.
func (n *Node) Put(ctx context.Context, body io.Reader, size int64, want *blob.Key) (client.Receipt, error) {
	aim, err := aimOf(ctx)
	if err != nil {
		return client.Receipt{}, err
	}
	return n.put(ctx, body, size, aim, func(sum blob.Key) (blob.Key, error) {
		if want != nil && *want != sum {
			return sum, api.Errorf(client.ErrWrongHash, "the body's SHA-256 is %v, not %v: put it under that key, or send it again", sum, *want)
		}
		return sum, nil
	})
}

// PostNote implements api.Node.
func (n *Node) PostNote(ctx context.Context, label blob.Label, serial uint32, text []byte) (client.Receipt, error) {
	note := blob.NewNote(label, n.config.Credential.ID, serial, text)
	if len(note) > blob.MaxNoteSize {
		return client.Receipt{}, api.Errorf(client.ErrTooLarge, "the note is %d bytes too long: put a blob, and note its key", len(note)-blob.MaxNoteSize)
	}
	aim, err := aimOf(ctx)
	if err != nil {
		return client.Receipt{}, err
	}
	aim.Claim.Stamp = tag.ForEver // whichever course it is for
	return n.put(ctx, bytes.NewReader(note), int64(len(note)), aim, func(blob.Key) (blob.Key, error) { return blob.NoteKey(note), nil })
}

// put stores a body under the key that keyFor gives for its hash.
func (n *Node) put(ctx context.Context, source io.Reader, size int64, aim blobs.Aim, keyFor func(sum blob.Key) (blob.Key, error)) (client.Receipt, error) {
	if !n.config.Credential.MayPublish {
		return client.Receipt{}, errMayNotPublish
	}
	defer n.counts.putsUnderWay.Add(-1)
	if n.counts.putsUnderWay.Add(1) > maxPuts {
		return client.Receipt{}, explain(spool.ErrBusy)
	}
	body, err := n.spoolUpload(source, size)
	if err != nil {
		return client.Receipt{}, explain(err)
	}
	key, err := keyFor(body.Sum())
	if err != nil {
		body.Close()
		return client.Receipt{}, err
	}
	receipt := client.Receipt{Key: key.String(), Size: body.Size()}
	defer n.shelf.Publish(key, body).Close()

	isNote := key != body.Sum()
	// A client that hangs up does not end the put, so it must not take the body away either.
	holders, err := await(context.WithoutCancel(ctx), n, func(now peer.Time, answer func([]ring.ID, error)) {
		n.core.Put(now, key, receipt.Size, isNote, aim, func(_ peer.Time, holders []ring.ID, err error) { answer(holders, err) })
	})
	if err != nil {
		if n.counts.refusedPuts.Add(1); errors.Is(err, env.ErrOverQuota) {
			return client.Receipt{}, n.explainQuota(ctx)
		}
		return client.Receipt{}, explain(err)
	}
	n.counts.acknowledgedPuts.Add(1)
	for _, id := range holders {
		receipt.Holders = append(receipt.Holders, id.String())
	}
	return receipt, nil
}

func (n *Node) spoolUpload(source io.Reader, size int64) (*spool.Body, error) {
	w, err := n.folder.spool.Create(size)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	if _, err := w.ReadFrom(source); err != nil {
		return nil, err
	}
	return w.Finish()
}

package course

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/room"
)

// Body is a blob that has been checked against its key. Whoever is given one closes it.
type Body struct {
	io.ReadSeekCloser
	Size int64
}

// A Lender is a Store that lets a blob be read where it lies, so that a reader needs no memory of its own.
type Lender interface {
	// Lend is Get without the copy.
	Lend(ctx context.Context, key blob.Key, limit int64) (Body, error)
}

// borrow gets a blob from any Store.
func borrow(ctx context.Context, store Store, key blob.Key, limit int64) (Body, error) {
	if lender, ok := store.(Lender); ok {
		return lender.Lend(ctx, key, limit)
	}
	data, err := store.Get(ctx, key, limit)
	if err != nil {
		return Body{}, err
	}
	body, ok := bodyOf(key, data)
	if !ok {
		return Body{}, errors.New("the node sent other bytes")
	}
	return body, nil
}

// bodyOf reports whether the bytes are the key's.
func bodyOf(key blob.Key, data []byte) (Body, bool) {
	sum, proof := blob.Digest(data)
	return Body{inMemory{bytes.NewReader(data), data, proof}, int64(len(data))}, sum == key
}

// Proven is a body that has learnt its proof as it was hashed, which spares a second pass.
type Proven interface{ Proof() blob.Proof }

type inMemory struct {
	*bytes.Reader
	data  []byte
	proof blob.Proof
}

func (inMemory) Close() error        { return nil }
func (m inMemory) Proof() blob.Proof { return m.proof }

// release closes the body, if there is one.
func (b Body) release() {
	if b.ReadSeekCloser != nil {
		b.Close()
	}
}

// all returns the bytes from the start.
func (b Body) all() ([]byte, error) {
	if m, ok := b.ReadSeekCloser.(inMemory); ok {
		return m.data, nil
	}
	data := make([]byte, b.Size)
	_, err := b.readAt(data, 0)
	return data, err
}

// readAt fills p, unless the body ends first.
func (b Body) readAt(p []byte, offset int64) (n int, err error) {
	if _, err = b.Seek(offset, io.SeekStart); err == nil {
		n, err = io.ReadFull(b, p[:min(int64(len(p)), b.Size-offset)])
	}
	return n, brokeOff(err)
}

// writeTo adds all the bytes to a sum.
func (b Body) writeTo(sum hash.Hash) error {
	_, err := b.Seek(0, io.SeekStart)
	if err == nil {
		_, err = io.Copy(sum, b.ReadSeekCloser)
	}
	return brokeOff(err)
}

func brokeOff(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: the blob broke off: %v", client.ErrRetryLater, err)
}

// parse passes a manifest's text on, with room for that and for what it is parsed into, for as long as that takes.
func (b Body) parse(ctx context.Context, use func(text []byte) error) error {
	if b.Size > manifest.MaxFolderSize {
		return manifest.Malformed("%d bytes is over the limit of %d", b.Size, manifest.MaxFolderSize)
	}
	giveBack, err := room.Borrow(ctx, 3*b.Size)
	if err != nil {
		return err
	}
	defer giveBack()
	text, err := b.all()
	if err != nil {
		return err
	}
	return use(text)
}

func (l *Library) open(ctx context.Context, key blob.Key, limit int64) (Body, error) {
	body, err := borrow(ctx, l.store, key, limit)
	switch {
	case errors.Is(err, client.ErrTooLarge):
		return Body{}, manifest.Malformed("%s has more than the %d bytes that it may have here", key, limit)
	case err != nil:
		return Body{}, fmt.Errorf("get %s: %w", key, err)
	}
	return body, nil
}

func (l *Library) openPart(ctx context.Context, span Span) (Body, error) {
	body, err := l.open(ctx, span.Key, span.Size)
	if err != nil {
		return Body{}, err
	}
	plain, err := span.plaintext(body)
	if err != nil {
		body.Close()
	}
	return plain, err
}

// plaintext checks a part's blob, and returns what it stands for.
func (s Span) plaintext(body Body) (Body, error) {
	plain, err := body.decrypted(s.Secret), s.check(body)
	if err == nil {
		err = s.checkSum(plain)
	}
	if err != nil {
		return Body{}, err
	}
	return plain, nil
}

// check holds a part's blob to what its manifest says. Readers of ranges go by the proof, so no reader may go by the key alone:
// with a false proof, the two would see different files.
func (s Span) check(body Body) error {
	if body.Size != s.Size {
		return manifest.Malformed("part %s has %d bytes, not %d", s.Key, body.Size, s.Size)
	}
	if s.Proof == (blob.Proof{}) {
		return nil
	}
	proof, err := body.proof()
	if err == nil && proof != s.Proof {
		err = manifest.Malformed("part %s does not match the proof that its file gives for it", s.Key)
	}
	return err
}

func (b Body) proof() (blob.Proof, error) {
	if proven, ok := b.ReadSeekCloser.(Proven); ok {
		return proven.Proof(), nil
	}
	data, err := b.all()
	_, proof := blob.Digest(data)
	return proof, err
}

// ReadIn returns a span's bytes from a copy of its file, if they are sound there.
func (s Span) ReadIn(file io.ReaderAt) (Body, bool) {
	data := make([]byte, s.Size)
	if _, err := file.ReadAt(data, s.Offset); err != nil {
		return Body{}, false
	}
	s.Secret.Crypt(data, 0)
	body, ok := bodyOf(s.Key, data)
	body, err := s.plaintext(body)
	return body, ok && err == nil
}

// Read returns the verified bytes of a span.
func (l *Library) Read(ctx context.Context, span Span) ([]byte, error) {
	body, err := l.openPart(ctx, span)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return body.all()
}

func getManifest[T any](ctx context.Context, l *Library, key blob.Key, secret manifest.Secret, limit int64, parse func([]byte) (T, error)) (parsed T, err error) {
	body, err := l.open(ctx, key, limit)
	if err != nil {
		return parsed, err
	}
	defer body.Close()
	err = body.decrypted(secret).parse(ctx, func(text []byte) (err error) {
		parsed, err = parse(text)
		return err
	})
	return parsed, err
}

// plainFile returns a blob as a file of its own bytes.
func (l *Library) plainFile(ctx context.Context, key blob.Key) (manifest.Entry, error) {
	body, err := l.open(ctx, key, blob.MaxSize)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer body.Close()
	return wholeFile(key, body.Size), nil
}

func wholeFile(key blob.Key, size int64) manifest.Entry {
	return manifest.Entry{Kind: manifest.KindFile, Key: key, Sum: key, Size: size}
}

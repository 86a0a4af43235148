package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/restic/chunker"
	"golang.org/x/sync/errgroup"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

const (
	// polynomial drives the Rabin fingerprint. Any irreducible one would do, but all publishers
	// must share it, or equal files would be cut differently.
	polynomial = chunker.Pol(0x3DA3358B4DC173)
	// A cut falls, on average, 2^20 bytes after minPartSize: parts are about 2 MB, the size of
	// blob that the network is tuned for.
	minPartSize = 1 << 20
	// listLength keeps the manifest that a seek must read near 500 KB. One list spans 8 GB.
	listLength = 4096
)

// Object publishes the bytes of r as a file, provided that their sha256sum is sum. If not, it fails
// with course.ErrWrongSum, and leaves no manifest or hint behind.
func Object(ctx context.Context, store course.Store, sum blob.Key, r io.Reader) (Result, error) {
	return run(ctx, store, Options{}, func(p *publication) (manifest.Entry, error) {
		if err := course.CheckKey(p.ctx, store, sum); err != nil {
			return manifest.Entry{}, err
		}
		file, err := p.file(r, false)
		if err == nil && file.Sum != sum {
			err = course.ErrWrongSum
		}
		return file, err
	})
}

// file adds a file: as one blob if it fits in a part, or else cut by content.
func (p *publication) file(r io.Reader, isRoot bool) (manifest.Entry, error) {
	head, err := io.ReadAll(io.LimitReader(r, manifest.MaxPartSize+1))
	if err != nil {
		return manifest.Entry{}, err
	}
	// No folder says what a root is, so one that looks like a manifest needs a manifest around it.
	if len(head) > manifest.MaxPartSize || isRoot && manifest.Is(head) {
		return p.cut(io.MultiReader(bytes.NewReader(head), r))
	}
	return p.add(head, int64(len(head)))
}

// cut finds the end of each part while the one before is hashed, both for its key and for the file's sum.
func (p *publication) cut(r io.Reader) (manifest.Entry, error) {
	source := &strictReader{r: r}
	cutter := chunker.NewWithBoundaries(source, polynomial, minPartSize, manifest.MaxPartSize)
	parts, sum := partsWriter{p: p, listLength: listLength}, sha256.New()
	buffer := make([]byte, manifest.MaxPartSize)
	var hashing errgroup.Group
	for {
		chunk, err := cutter.Next(buffer)
		if err := cmp.Or(hashing.Wait(), source.err); err != nil {
			return manifest.Entry{}, err
		}
		if errors.Is(err, io.EOF) {
			return parts.finish(blob.Key(sum.Sum(nil)))
		}
		if err != nil {
			return manifest.Entry{}, err
		}
		body := bytes.Clone(chunk.Data)
		parts.begin(&hashing, body)
		hashing.Go(func() error {
			_, err := sum.Write(body)
			return err
		})
	}
}

// strictReader keeps a failure from the chunker, and ends the stream there. The chunker takes
// io.ErrUnexpectedEOF for a short read and tries again, for ever; yet that is how an HTTP body
// reports an upload that broke off.
type strictReader struct {
	r   io.Reader
	err error
}

func (s *strictReader) Read(p []byte) (int, error) {
	n, err := s.r.Read(p)
	if err != nil && err != io.EOF {
		s.err, err = err, io.EOF
	}
	return n, err
}

// partsWriter gathers a file's parts, and moves each full run of them out into a list.
type partsWriter struct {
	p           *publication
	listLength  int
	lists, tail manifest.List
	held        *plainPart // whose turn to be encrypted is next
}

type plainPart struct {
	body   []byte
	secret manifest.Secret
}

// begin starts the work on a part, and leaves its bytes as they are until that has ended. So one that is to be encrypted gets
// only its secret now, beside the encrypting of the one before. Neither then takes longer than to find the next cut.
func (w *partsWriter) begin(work *errgroup.Group, body []byte) {
	if w.p.options.Secret == nil {
		work.Go(func() error { return w.add(body) })
		return
	}
	before, next := w.held, &plainPart{body: body}
	w.held = next
	work.Go(func() error { return w.addEncrypted(before) })
	work.Go(func() error {
		next.secret, _ = w.p.secretFor(body)
		return nil
	})
}

func (w *partsWriter) addEncrypted(part *plainPart) error {
	if part == nil {
		return nil
	}
	part.secret.Crypt(part.body, 0)
	if err := w.add(part.body); err != nil {
		return err
	}
	w.tail[len(w.tail)-1].Secret = part.secret
	return nil
}

func (w *partsWriter) add(body []byte) error {
	if len(w.tail) == w.listLength {
		list, err := w.p.add(w.tail.Encode(), 0)
		if err != nil {
			return err
		}
		w.lists, w.tail = append(w.lists, manifest.Part{Key: list.Key, Secret: list.Secret, Size: w.tail.Size(), IsList: true}), nil
	}
	key, proof := blob.Digest(body)
	_, err := w.p.addHashed(key, body, int64(len(body)))
	w.tail = append(w.tail, manifest.Part{Key: key, Size: int64(len(body)), Proof: proof})
	return err
}

func (w *partsWriter) finish(sum blob.Key) (manifest.Entry, error) {
	if err := w.addEncrypted(w.held); err != nil {
		return manifest.Entry{}, err
	}
	isOpen := w.p.options.Secret == nil // or else its sum is told to nobody
	if isOpen {
		if err := course.CheckKey(w.p.ctx, w.p.store, sum); err != nil { // it is no blob's key, so no put would notice
			return manifest.Entry{}, err
		}
	}
	file := manifest.File{Sum: sum, Parts: append(w.lists, w.tail...)}
	body := file.Encode()
	if len(body) > manifest.MaxPartsSize {
		return manifest.Entry{}, errors.New("the file has too many parts for one manifest: divide it")
	}
	added, err := w.p.add(body, 0)
	entry := manifest.Entry{Kind: manifest.KindFile, Key: added.Key, Secret: added.Secret, Sum: sum, Size: file.Parts.Size()}
	if isOpen {
		w.p.hints = append(w.p.hints, entry)
	}
	return entry, err
}

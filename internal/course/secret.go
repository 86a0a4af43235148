package course

import (
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

// A Library decrypts only for a caller that brings the entry's secret, and remembers nothing decrypted under a key alone.
// Plaintext exists only in memory here: the store, its cache and its spool have the ciphertext.

// Unlock returns the entry of the tree within a restricted edition, or client.ErrForbidden. It reads through library.
type Unlock func(ctx context.Context, library *Library, edition manifest.Entry) (manifest.Entry, error)

// IsRestricted reports whether a root is that of a restricted edition.
func (l *Library) IsRestricted(ctx context.Context, root manifest.Entry) (bool, error) {
	entries, err := l.List(ctx, root)
	return isEnvelope(entries), err
}

func isEnvelope(root manifest.Folder) bool {
	entry, _ := root.Find(manifest.RestrictedFolder)
	return entry.IsFolder()
}

// Enter is Open for one who wants the content. Of a restricted edition it returns the tree within, and Open the folder of its ciphertexts.
func (l *Library) Enter(ctx context.Context, key blob.Key) (manifest.Entry, error) {
	root, err := l.Open(ctx, key)
	if err != nil {
		return root, err
	}
	switch isRestricted, err := l.IsRestricted(ctx, root); {
	case err != nil || !isRestricted:
		return root, err
	case l.Unlock == nil:
		return manifest.Entry{}, fmt.Errorf("%w: this course is restricted", client.ErrForbidden)
	}
	return l.Unlock(ctx, l, root)
}

// decrypted returns the plaintext of a body, which it takes over.
func (b Body) decrypted(secret manifest.Secret) Body {
	if secret == "" {
		return b
	}
	return Body{&decrypter{ReadSeekCloser: b.ReadSeekCloser, secret: secret}, b.Size}
}

// A decrypter is read only after a Seek, as every Body is.
type decrypter struct {
	io.ReadSeekCloser
	secret manifest.Secret
	offset int64
	stream cipher.Stream // at that offset
}

func (d *decrypter) Seek(offset int64, whence int) (int64, error) {
	offset, err := d.ReadSeekCloser.Seek(offset, whence)
	if err == nil && (d.stream == nil || offset != d.offset) {
		d.offset, d.stream = offset, d.secret.StreamAt(offset)
	}
	return offset, err
}

func (d *decrypter) Read(p []byte) (int, error) {
	n, err := d.ReadSeekCloser.Read(p)
	d.stream.XORKeyStream(p[:n], p[:n])
	d.offset += int64(n)
	return n, err
}

// checkSum holds an encrypted file of one blob to its sum, which its key does not prove.
func (s Span) checkSum(plain Body) error {
	if s.sum == (blob.Key{}) {
		return nil
	}
	sum := sha256.New()
	if err := plain.writeTo(sum); err != nil || blob.Key(sum.Sum(nil)) == s.sum {
		return err
	}
	return ErrWrongSum
}

// Every blob of a tree is encrypted, or none is. So whatever a secret has decrypted was reached through Unlock.
var errMixed = manifest.Malformed("it mixes encrypted blobs with others")

func checkEntries(secret manifest.Secret, entries manifest.Folder) error {
	if slices.ContainsFunc(entries, func(e manifest.Entry) bool { return (e.Secret == "") != (secret == "") }) {
		return errMixed
	}
	return nil
}

func checkParts(secret manifest.Secret, parts manifest.List) error {
	if slices.ContainsFunc(parts, func(p manifest.Part) bool { return (p.Secret == "") != (secret == "") }) {
		return errMixed
	}
	return nil
}

// Package restrict is the envelope of a restricted edition: an ordinary folder with the ciphertexts of a tree, and with
// openers, each of which gives the entry of that tree's top to some keys. docs/design/restricted.md has the construction.
//
//	driftwood-restricted-1/   every ciphertext, so that a walk with no key reaches them all
//	top                       the ciphertext of the tree's top again, which shows whether two editions have the same files
//	readers-NNN               openers, each for some of the class; a sealed edition has none
//	publishers, code          openers for the machines that publish the course, and for whoever has its code
//	roster                    the class, by name, encrypted to those machines
//	about                     their public keys, in the clear
package restrict

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/member"
)

const (
	topFile, publishersFile, codeFile, rosterFile, aboutFile = "top", "publishers", "code", "roster", "about"
	readersPrefix                                            = "readers-"

	// readersPerOpener makes an opener of about 7 KB, which a lecture's start waits for. Age reads no file that has over 1,024.
	readersPerOpener = 64
	// MaxReaders is as many as two cores encrypt to within one call of the API.
	MaxReaders = 20_000
)

// An Envelope is the root folder of a restricted edition.
type Envelope struct {
	library *course.Library
	entries manifest.Folder
	openers int // for readers
}

// Read lists a root that library.IsRestricted has passed.
func Read(ctx context.Context, library *course.Library, root manifest.Entry) (Envelope, error) {
	entries, err := library.List(ctx, root)
	e := Envelope{library: library, entries: entries}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name, readersPrefix) {
			e.openers++
		}
	}
	return e, err
}

// RosterBlobs names the blobs of an edition that Envelope.Roster and Envelope.About read, and its root.
func RosterBlobs(ctx context.Context, library *course.Library, edition blob.Key) ([]blob.Key, error) {
	root, err := library.Root(ctx, edition)
	if err != nil {
		return nil, err
	}
	entries, err := library.List(ctx, root)
	keys := []blob.Key{edition}
	for _, entry := range entries {
		if entry.Name == rosterFile || entry.Name == aboutFile {
			keys = append(keys, entry.Key)
		}
	}
	return keys, err
}

// IsSealed reports whether only its publishers and its code open it.
func (e Envelope) IsSealed() bool { return e.openers == 0 }

// Top is the ciphertext of the tree's top, as a file. Two editions that share it have the same files.
func (e Envelope) Top() manifest.Entry {
	top, _ := e.entries.Find(topFile)
	return top
}

// Index is the folder of all ciphertexts.
func (e Envelope) Index() manifest.Entry {
	index, _ := e.entries.Find(manifest.RestrictedFolder)
	return index
}

// openerFor names the one of some openers in which a reader is.
func openerFor(key member.ReaderKey, openers int) string {
	sum := sha256.Sum256(key[:])
	return openerName(int(binary.BigEndian.Uint32(sum[:]) % uint32(openers)))
}

func openerName(number int) string { return fmt.Sprintf("%s%03d", readersPrefix, number) }

func (e Envelope) file(ctx context.Context, name string) ([]byte, error) {
	entry, found := e.entries.Find(name)
	if !found || entry.IsFolder() || entry.IsCut() {
		return nil, manifest.Malformed("this restricted edition has no file %q", name)
	}
	return e.library.Read(ctx, course.Span{Key: entry.Key, Size: entry.Size})
}

var errOtherKey = errors.New("it is not encrypted to this key")

// decrypt reads the JSON in one of the envelope's age files.
func (e Envelope) decrypt(ctx context.Context, name string, key ed25519.PrivateKey, into any) error {
	sealed, err := e.file(ctx, name)
	if err != nil {
		return err
	}
	return decrypt(name, sealed, key, into)
}

func decrypt(name string, sealed []byte, key ed25519.PrivateKey, into any) error {
	if len(sealed) == 0 {
		return errOtherKey
	}
	identity, err := agessh.NewEd25519Identity(key)
	if err != nil {
		return err
	}
	plain, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return errOtherKey
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(plain)
	}
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return manifest.Malformed("the file %q of this restricted edition: %v", name, err)
	}
	return nil
}

// encrypt returns an empty file for nobody, since age takes at least one key.
func encrypt(value any, to []member.ReaderKey) ([]byte, error) {
	if len(to) == 0 {
		return nil, nil
	}
	recipients := make([]age.Recipient, len(to))
	for i, key := range to {
		public, err := ssh.NewPublicKey(ed25519.PublicKey(key[:]))
		if err == nil {
			recipients[i], err = agessh.NewEd25519Recipient(public)
		}
		if err != nil {
			return nil, fmt.Errorf("%v is no reader's key: %w", key, err)
		}
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipients...)
	if err != nil {
		return nil, err
	}
	err = errors.Join(json.NewEncoder(w).Encode(value), w.Close())
	return sealed.Bytes(), err
}

// EncodeEntry spells the entry of a tree's top, with its secret, as a folder's manifest would.
func EncodeEntry(entry manifest.Entry) string {
	entry.Name = topFile
	return string(manifest.Folder{entry}.Encode())
}

// ParseEntry reads what EncodeEntry wrote.
func ParseEntry(text string) (manifest.Entry, error) {
	folder, err := manifest.ParseFolder([]byte(text))
	if err != nil || len(folder) != 1 {
		return manifest.Entry{}, manifest.Malformed("that is not the entry of a tree") // the parser's words would quote the secret
	}
	folder[0].Name = ""
	return folder[0], nil
}

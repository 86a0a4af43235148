package restrict

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// putsAtOnce hides the round trips of a large class's openers.
const putsAtOnce = 16

// About is what anybody may know of an edition. It lets a second publisher keep the first among those who can open its editions.
type About struct {
	Publishers map[ring.ID]member.ReaderKey `json:"publishers"`
	// Salt is drawn anew when a course is sealed, so that nobody can tell which of its files were in an earlier edition.
	Salt []byte `json:"salt,omitempty"`
}

// A Roster says who may open an edition.
type Roster struct {
	Course string `json:"course"` // the full name
	About
	// Readers are by login name, or by the text of a machine's key.
	Readers map[string]member.ReaderKey `json:"readers"`
	Sealed  bool                        `json:"sealed,omitempty"`
	Door    string                      `json:"door,omitempty"` // HOST:PORT, where the names' keys came from
	// Campus is that of the names which give none, as the door has said. ListedAt is the campus of the publisher who gave them so.
	Campus   string `json:"campus,omitempty"`
	ListedAt string `json:"listed_at,omitempty"`
	// MayBeOf has the campuses of the publishers who may have given them, in the place of ListedAt, until their keys have shown which.
	MayBeOf []string `json:"may_be_of,omitempty"`

	// Edition is one more than the number of the record that it was made to follow. After any other it is out of date.
	Edition uint32 `json:"edition,omitempty"`
	// WasOpened says that it is sealed, but that readers may know what was encrypted with its salt.
	WasOpened bool `json:"was_opened,omitempty"`
	// IsUnsure is for the record that names it. See names.Access.
	IsUnsure bool `json:"unsure,omitempty"`
	// Signers are the keys with which the Publishers sign.
	Signers map[ring.ID]member.PublicKey `json:"signers,omitempty"`
}

// Secret is what a publisher derives the secrets of a course's blobs from. No reader ever has it, so one who is removed cannot even confirm a guess.
func (r Roster) Secret(self member.Credential) []byte {
	secret, _ := hkdf.Key(sha256.New, self.PrivateKey.Seed(), r.Salt, "driftwood course secret 1 "+r.Course, sha256.Size) // the length is valid
	return secret
}

// About needs no key.
func (e Envelope) About(ctx context.Context) (about About, _ error) {
	text, err := e.file(ctx, aboutFile)
	if err == nil && json.Unmarshal(text, &about) != nil {
		err = manifest.Malformed("the file %q of this restricted edition is not as it should be", aboutFile)
	}
	return about, err
}

// Roster is for the publishers of a course, which is given by its full name.
func (e Envelope) Roster(ctx context.Context, self member.Credential, fullName string) (roster Roster, _ error) {
	err := e.decrypt(ctx, rosterFile, self.MachineKey(), &roster)
	return roster, checkCourse(err, roster.Course, fullName)
}

// RosterKey is the key of the blob that Roster reads.
func (e Envelope) RosterKey() blob.Key {
	entry, _ := e.entries.Find(rosterFile)
	return entry.Key
}

// ReadRoster is Envelope.Roster for one who has only the RosterKey.
func ReadRoster(ctx context.Context, store course.Store, key blob.Key, self member.Credential, fullName string) (roster Roster, _ error) {
	sealed, err := store.Get(ctx, key, manifest.MaxPartSize)
	if err == nil {
		err = decrypt(rosterFile, sealed, self.MachineKey(), &roster)
	}
	return roster, checkCourse(err, roster.Course, fullName)
}

// Contents are the files of an envelope, by name.
type Contents map[string][]byte

// Enclose makes the files that open a tree to a roster.
func Enclose(top manifest.Entry, roster Roster) (Contents, error) {
	says, publishers := opener{roster.Course, EncodeEntry(top)}, slices.Collect(maps.Values(roster.Publishers))
	keys := map[string][]member.ReaderKey{publishersFile: publishers, codeFile: {member.ReaderKeyOf(keyOfCode(CodeOf(top), top.Key))}}
	if !roster.Sealed {
		maps.Copy(keys, divide(roster.Readers))
	}
	about, _ := json.Marshal(roster.About) // keys and bytes always encode
	sealedRoster, err := encrypt(roster, publishers)
	if err != nil {
		return nil, err
	}
	if len(sealedRoster) > manifest.MaxPartSize {
		return nil, fmt.Errorf("%w: the readers' names are too long together: divide the class", client.ErrTooLarge)
	}
	contents := Contents{aboutFile: about, rosterFile: sealedRoster}
	var mu sync.Mutex
	var work errgroup.Group
	for name, to := range keys {
		work.Go(func() error {
			file, err := encrypt(says, to)
			mu.Lock()
			defer mu.Unlock()
			contents[name] = file
			return err
		})
	}
	return contents, work.Wait()
}

// divide returns the keys of each opener, in an order that says nothing of their names.
func divide(readers map[string]member.ReaderKey) map[string][]member.ReaderKey {
	keys := slices.Compact(slices.SortedFunc(maps.Values(readers), func(a, b member.ReaderKey) int { return slices.Compare(a[:], b[:]) }))
	count, openers := len(keys)/readersPerOpener+1, map[string][]member.ReaderKey{}
	for number := range count {
		openers[openerName(number)] = nil
	}
	for _, key := range keys {
		name := openerFor(key, count)
		openers[name] = append(openers[name], key)
	}
	return openers
}

// Again returns an envelope's own files, if they open the same tree to the same roster. Age never writes a file
// the same way twice, so without this each repeat of a publication would make a new edition.
func (e Envelope) Again(ctx context.Context, self member.Credential, top manifest.Entry, roster Roster) (Contents, bool) {
	if e.Top().Key != top.Key {
		return nil, false
	}
	had, err := e.Roster(ctx, self, roster.Course)
	if had.Edition = roster.Edition; err != nil || !reflect.DeepEqual(had, roster) || e.IsSealed() != roster.Sealed {
		return nil, false
	}
	contents := Contents{}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(putsAtOnce)
	for _, entry := range e.entries {
		if entry.Name != topFile && !entry.IsFolder() {
			reads.Go(func() error {
				file, err := e.file(ctx, entry.Name)
				mu.Lock()
				defer mu.Unlock()
				contents[entry.Name] = file
				return err
			})
		}
	}
	return contents, reads.Wait() == nil
}

// Put stores an envelope around ciphertexts that are stored already, and returns its entry. The root goes last.
func (c Contents) Put(ctx context.Context, store course.Store, top, index manifest.Entry) (manifest.Entry, error) {
	ciphertext, err := store.Get(ctx, top.Key, manifest.MaxPartSize)
	if err != nil {
		return manifest.Entry{}, err
	}
	asFile := func(name string, body []byte) manifest.Entry {
		key := blob.KeyOf(body)
		return manifest.Entry{Name: name, Kind: manifest.KindFile, Key: key, Sum: key, Size: int64(len(body))}
	}
	index.Name = manifest.RestrictedFolder
	folder := manifest.Folder{index, asFile(topFile, ciphertext)}
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(putsAtOnce)
	for name, body := range c {
		file := asFile(name, body)
		folder = append(folder, file)
		puts.Go(func() error { return store.Put(putting, file.Key, body) })
	}
	if err := puts.Wait(); err != nil {
		return manifest.Entry{}, err
	}
	slices.SortFunc(folder, func(a, b manifest.Entry) int { return strings.Compare(a.Name, b.Name) })
	body := folder.Encode()
	root := manifest.Entry{Kind: manifest.KindFolder, Key: blob.KeyOf(body)}
	root.Size, root.Count = folder.Totals()
	return root, store.Put(ctx, root.Key, body)
}

package course_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
)

var courseSecret = []byte("of this course")

func encrypt(t *testing.T, store course.Store, tree coursetest.Tree, earlier ...blob.Key) publish.Result {
	t.Helper()
	result, err := publish.Path(t.Context(), store, tree.Write(t), publish.Options{Secret: courseSecret, Earlier: earlier})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAnEncryptedTreeReadsBackAndItsIndexReachesEveryBlob(t *testing.T) {
	store, marker := coursetest.NewStore(), []byte("eigenvalue")
	tree := coursetest.Tree{"eigenvalue/lecture": bytes.Repeat(append(coursetest.Random(1, 99_991), marker...), 90), "empty": {}}
	for i := range 300 {
		tree[fmt.Sprint("notes/", i)] = fmt.Append(marker[:len(marker):len(marker)], i)
	}
	result, library := encrypt(t, store, tree), course.NewLibrary(store)
	read := 0
	err := library.ReadTree(t.Context(), result.Root, func(func()) {}, nil, func(path string, entry manifest.Entry, content io.Reader) error {
		if entry.IsFolder() {
			return nil
		}
		read++
		got, err := io.ReadAll(content)
		if !bytes.Equal(got, tree[path]) || entry.Sum != blob.KeyOf(got) {
			t.Errorf("%s differs", path)
		}
		return err
	})
	if err != nil || read != len(tree) {
		t.Fatalf("%d files were read: %v", read, err)
	}
	reached := map[blob.Key]bool{}
	if err := library.EachBlob(t.Context(), result.Index, func(_ string, key blob.Key, _ error) { reached[key] = true }); err != nil {
		t.Fatal(err)
	}
	for _, key := range store.Keys() {
		if body, _ := store.Get(t.Context(), key, blob.MaxSize); !reached[key] || bytes.Contains(body, marker) {
			t.Errorf("%s is out of the index's reach, or has plaintext", key)
		}
	}
	withoutSecret := result.Root
	withoutSecret.Secret = ""
	if _, err := library.List(t.Context(), withoutSecret); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("a folder that a reader has listed gives %v without its secret", err)
	}
	if _, err := library.Open(t.Context(), blob.KeyOf(tree["eigenvalue/lecture"])); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the lecture's sum gives %v", err)
	}
}

func TestAnEncryptedEditionSendsOnlyWhatHasChanged(t *testing.T) {
	store, lecture := coursetest.NewStore(), coursetest.Random(2, 24<<20)
	first := encrypt(t, store, coursetest.Tree{"lecture": lecture})
	second := encrypt(t, store, coursetest.Tree{"lecture": append([]byte("a new title"), lecture...)}, first.Index.Key)
	if second.Sent > manifest.MaxPartSize+4096 {
		t.Errorf("an insertion has sent %d bytes", second.Sent)
	}
}

func TestAnEncryptedRangeIsReadBeforeItsPartIsWhole(t *testing.T) {
	store, plain := coursetest.NewStore(), coursetest.Random(3, 9<<20)
	library := course.NewLibrary(store)
	file, err := library.Descend(t.Context(), encrypt(t, store, coursetest.Tree{"lecture": plain}).Root, "lecture")
	if err != nil {
		t.Fatal(err)
	}
	var watched atomic.Int32
	library.Watch = func(r blob.Range, grown func(int64)) (blob.Excerpt, bool) {
		body, _ := store.Get(t.Context(), r.Key, blob.MaxSize)
		if _, proof := blob.Digest(body); proof != r.Proof {
			t.Error("a holder could not prove these steps")
		}
		watched.Add(1)
		grown(r.To)
		return stored{bytes.NewReader(body)}, true
	}
	const from, length = 5<<20 + 7, 70_001
	got := make([]byte, length)
	if _, err := io.ReadFull(forwardReader(t, library, file, from, from+length), got); err != nil || !bytes.Equal(got, plain[from:from+length]) || watched.Load() == 0 {
		t.Errorf("after %d watches the range differs (%v)", watched.Load(), err)
	}
}

type stored struct{ *bytes.Reader }

func (stored) Close() error { return nil }

func TestASecretIsPlainCounterModeAtAnyOffset(t *testing.T) {
	secret, want := manifest.SecretFor(courseSecret, blob.Key{}), make([]byte, 5000)
	block, _ := aes.NewCipher([]byte(secret))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(want, want)
	for _, offset := range []int{0, 1, 15, 16, 4099} {
		got := make([]byte, len(want)-offset)
		if secret.Crypt(got, int64(offset)); !bytes.Equal(got, want[offset:]) {
			t.Errorf("it differs from offset %d", offset)
		}
	}
}

func TestAnEncryptedFileIsHeldToItsSumAndAnOpenFolderHasNoSecrets(t *testing.T) {
	store := coursetest.NewStore()
	library := course.NewLibrary(store)
	file, err := library.Descend(t.Context(), encrypt(t, store, coursetest.Tree{"notes": []byte("true")}).Root, "notes")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := library.List(t.Context(), store.AddFolder("", file)); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("an open folder with a secret gives %v", err)
	}
	file.Sum = blob.KeyOf([]byte("else"))
	reader := library.NewReader(t.Context(), file)
	defer reader.Close()
	if got, err := io.ReadAll(reader); len(got) > 0 || !errors.Is(err, course.ErrWrongSum) {
		t.Errorf("with a false sum it gives %q and %v", got, err)
	}
}

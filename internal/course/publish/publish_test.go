package publish

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

func publishBytes(t *testing.T, store course.Store, data []byte, earlier ...blob.Key) Result {
	t.Helper()
	result, err := Stream(t.Context(), store, "", bytes.NewReader(data), Options{Earlier: earlier})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func checkReadsBack(t *testing.T, store course.Store, key blob.Key, want []byte) {
	t.Helper()
	library := course.NewLibrary(store)
	file, err := library.Open(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	reader := library.NewReader(t.Context(), file)
	defer reader.Close()
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes came back as %d others, %v", len(want), len(got), err)
	}
}

func TestFilesAreFoundByKeyAndBySum(t *testing.T) {
	for _, size := range []int{0, 1, manifest.MaxPartSize, manifest.MaxPartSize + 1} {
		store, data := coursetest.NewStore(), coursetest.Random(1, size)
		root := publishBytes(t, store, data).Root
		if root.IsCut() != (size > manifest.MaxPartSize) {
			t.Errorf("%d bytes: cut is %v", size, root.IsCut())
		}
		checkReadsBack(t, store, root.Key, data)
		checkReadsBack(t, store, blob.KeyOf(data), data)
	}
}

func TestAFileThatLooksLikeAManifestStaysAFile(t *testing.T) {
	store, data := coursetest.NewStore(), manifest.Folder{}.Encode()
	checkReadsBack(t, store, publishBytes(t, store, data).Root.Key, data)
}

// Other cuts would still read back, but would share no part with anything published before.
func TestCutsNeverChange(t *testing.T) {
	const want = "14603380c36bdc972bcd86a63744ccfa42026bc60b09148245399b16d1510317"
	const withProofs = "414dda949fe1138e4ff26b292d69daabc0ccd00528508459f2668ab1244391d9"
	store := coursetest.NewStore()
	key := publishBytes(t, store, coursetest.Random(1, 9<<20)).Root.Key
	text, _ := store.Get(t.Context(), key, manifest.MaxPartsSize)
	file, err := manifest.ParseFile(text)
	for i := range file.Parts {
		file.Parts[i].Proof = blob.Proof{}
	}
	if got := blob.KeyOf(file.Encode()); err != nil || got.String() != want || key.String() != withProofs {
		t.Errorf("the key is %s, and %s without proofs: %v", key, got, err)
	}
}

func TestAnInsertionSendsOnlyItsNeighbourhood(t *testing.T) {
	store, first := coursetest.NewStore(), coursetest.Random(2, 32<<20)
	second := slices.Insert(slices.Clone(first), 5<<20, []byte("an erratum, which shifts all that follows")...)
	result := publishBytes(t, store, second, publishBytes(t, store, first).Root.Key)
	if result.Sent > manifest.MaxPartSize+4096 {
		t.Errorf("sent %d bytes", result.Sent)
	}
	checkReadsBack(t, store, result.Root.Key, second)
}

func TestAnEarlierTreeOfAnotherNetworkSparesNothing(t *testing.T) {
	store, data := coursetest.NewStore(), coursetest.Random(3, 5<<20)
	elsewhere := publishBytes(t, coursetest.NewStore(), data).Root.Key
	checkReadsBack(t, store, publishBytes(t, store, data, elsewhere).Root.Key, data)
}

func TestLongFilesSpillIntoLists(t *testing.T) {
	store, data := coursetest.NewStore(), []byte("abcdefghij")
	result, err := run(t.Context(), store, Options{}, func(p *publication) (manifest.Entry, error) {
		parts := partsWriter{p: p, listLength: 3}
		for part := range slices.Chunk(data, 1) {
			parts.add(part)
		}
		if len(parts.lists) != 3 {
			t.Errorf("%d lists", len(parts.lists))
		}
		return parts.finish(blob.KeyOf(data))
	})
	if err != nil {
		t.Fatal(err)
	}
	checkReadsBack(t, store, result.Root.Key, data)
}

// Each call in turn is slow and then refused, so that whatever does not wait for it has long finished.
func TestNothingIsPublishedUnlessEveryPartIs(t *testing.T) {
	path := coursetest.Tree{"a": {1}, "b/c": {2}, "b/big": make([]byte, manifest.MaxPartSize+1), "d": nil}.Write(t)
	whole, err := Path(t.Context(), coursetest.NewStore(), path, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for refused, more := int32(1), true; more; refused++ {
		synctest.Test(t, func(t *testing.T) {
			store := coursetest.NewStore()
			var calls atomic.Int32
			var failed coursetest.Call
			store.Before(func(call coursetest.Call) error {
				if calls.Add(1) != refused {
					return nil
				}
				failed = call
				time.Sleep(time.Minute)
				return client.ErrRetryLater
			})
			_, err := Path(t.Context(), store, path, Options{})
			if more = calls.Load() >= refused; more != errors.Is(err, client.ErrRetryLater) {
				t.Errorf("with %+v refused: %v", failed, err)
			}
			store.Before(nil)
			if _, err := store.Get(t.Context(), whole.Root.Key, blob.MaxSize); failed.Method == "Put" && err == nil {
				t.Errorf("the root is there without %s", failed.Key)
			}
		})
	}
}

func TestAnUploadThatBreaksOffIsNoFile(t *testing.T) {
	for _, size := range []int{10, 5 << 20} {
		body := io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if result, err := Stream(t.Context(), coursetest.NewStore(), "", body, Options{}); err == nil {
			t.Errorf("published %d bytes", result.Root.Size)
		}
	}
}

func TestReadingWaitsForTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		store.Before(func(coursetest.Call) error {
			time.Sleep(time.Minute)
			return client.ErrRetryLater
		})
		const endless = 1 << 30
		source := &io.LimitedReader{R: rand.NewChaCha8([32]byte{}), N: endless}
		if _, err := Stream(t.Context(), store, "", source, Options{}); err == nil || endless-source.N > 32<<20 {
			t.Errorf("read %d bytes while nothing was acknowledged, %v", endless-source.N, err)
		}
	})
}

func TestLinksAreLeftOut(t *testing.T) {
	path := coursetest.Tree{"notes": []byte("public")}.Write(t)
	secret := filepath.Join(coursetest.Tree{"key": []byte("private")}.Write(t), "key")
	if err := os.Symlink(secret, filepath.Join(path, "link")); err != nil {
		t.Skip("no links here:", err)
	}
	plan := mustPlan(t, path, HiddenToo)
	result, err := plan.Publish(t.Context(), coursetest.NewStore(), Options{})
	if err != nil || result.Root.Count != 1 || len(plan.LeftOut) != 1 || plan.Size != result.Root.Size {
		t.Errorf("%+v, %v; %d skipped, %d bytes measured", result, err, len(plan.LeftOut), plan.Size)
	}
}

func TestHistory(t *testing.T) {
	history := History(filepath.Join(t.TempDir(), "new", "history"))
	if got := history.Earlier("0"); got != nil {
		t.Errorf("an empty history has %v", got)
	}
	for i := range historyLength + 1 {
		if err := history.Record(fmt.Sprint(i), blob.Key{byte(i)}); err != nil {
			t.Fatal(err)
		}
	}
	for path, want := range map[string]byte{"1": 1, "0": historyLength, "unseen": historyLength} {
		if got := history.Earlier(path); !slices.Equal(got, []blob.Key{{want}}) {
			t.Errorf("%s: %v", path, got)
		}
	}
}

// Each blob and note in turn loses some or all of its copies.
func TestPublishingAgainMendsWhateverLostCopies(t *testing.T) { synctest.Test(t, mendEachInTurn) }

func mendEachInTurn(t *testing.T) {
	path := coursetest.Tree{"a": {1}, "b/c": {2}, "b/big": coursetest.Random(4, manifest.MaxPartSize+1)}.Write(t)
	store := coursetest.NewStore()
	first, err := Path(t.Context(), store, path, Options{})
	if err != nil {
		t.Fatal(err)
	}
	again := func() Result {
		result, err := Path(t.Context(), store, path, Options{Earlier: []blob.Key{first.Root.Key}})
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	for _, key := range store.Keys() {
		for _, left := range []int{0, 2} {
			store.SetCopies(key, left)
			again()
			if copies, _ := store.Copies(t.Context(), key); copies < 3 {
				t.Errorf("%s had %d copies, and has %d", key, left, copies)
			}
		}
	}
	if sent := again().Sent; sent > 1000 {
		t.Errorf("a sound tree cost %d bytes", sent)
	}
	for _, key := range store.Keys() {
		store.SetCopies(key, 2)
		time.AfterFunc(repairPatience/2, func() { store.SetCopies(key, 3) })
	}
	if sent := again().Sent; sent > 1000 {
		t.Errorf("a tree that the network was repairing cost %d bytes", sent)
	}
}

func TestPublishingAgainAsksInBatchesAndPutsOnlyWhatIsNew(t *testing.T) {
	tree, store := coursetest.Tree{}, coursetest.NewStore()
	for i := range 600 {
		tree[fmt.Sprint(i/100, "/", i)] = fmt.Append(nil, i)
	}
	first, err := Path(t.Context(), store, tree.Write(t), Options{})
	if err != nil {
		t.Fatal(err)
	}
	calls := map[string]*atomic.Int32{"Put": {}, "Verify": {}, "Copies": {}, "Get": {}}
	store.Before(func(call coursetest.Call) error { calls[call.Method].Add(1); return nil })
	tree["0/0"] = []byte("changed")
	_, err = Path(t.Context(), store, tree.Write(t), Options{Earlier: []blob.Key{first.Root.Key}})
	if puts, batches, counts := calls["Put"].Load(), calls["Verify"].Load(), calls["Copies"].Load(); err != nil || puts != 3 || batches != 3 || counts != 0 {
		t.Errorf("%d puts, %d batches and %d counts: %v", puts, batches, counts, err)
	}
}

// The holders of a copy that has rotted go on saying that they have it.
func TestPublishingAgainMendsCopiesThatHaveRotted(t *testing.T) {
	store, data := coursetest.NewStore(), coursetest.Random(5, manifest.MaxPartSize+1)
	first := publishBytes(t, store, data).Root
	for span := range course.NewLibrary(store).Spans(t.Context(), first, 0) {
		store.Corrupt(span.Key, []byte("rot"))
	}
	checkReadsBack(t, store, publishBytes(t, store, data, first.Key).Root.Key, data)
}

func TestAFileWhoseSumWasTakenDownIsRefused(t *testing.T) {
	store, data := coursetest.NewStore(), coursetest.Random(1, manifest.MaxPartSize+1)
	store.TakeDown(blob.KeyOf(data))
	if _, err := Object(t.Context(), store, blob.KeyOf(data), bytes.NewReader(data)); !errors.Is(err, client.ErrGone) || len(store.Keys()) > 0 {
		t.Errorf("with its sum given: %v, and %d blobs are stored", err, len(store.Keys()))
	}
	if _, err := Stream(t.Context(), store, "", bytes.NewReader(data), Options{}); !errors.Is(err, client.ErrGone) {
		t.Errorf("as a stream: %v", err)
	}
}

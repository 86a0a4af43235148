package lfs_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
)

func askAbout(g filestest.Gateway, operation string, objects ...[]byte) filestest.Answer {
	var list []string
	for _, data := range objects {
		list = append(list, fmt.Sprintf(`{"oid":%q,"size":%d}`, client.KeyOf(data), len(data)))
	}
	return g.Do("POST", "/lfs/objects/batch", fmt.Sprintf(`{"operation":%q,"objects":[%s]}`, operation, strings.Join(list, ",")))
}

// `git lfs prune --verify-remote` deletes whatever is offered.
func TestOnlyWhatIsStoredIsOffered(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	objects := [][]byte{[]byte("small"), coursetest.Random(1, 5<<20)}
	for _, data := range objects {
		if got := askAbout(g, "download", data).Text; strings.Contains(got, "href") || !strings.Contains(got, `"code":404`) {
			t.Errorf("before the push: %s", got)
		}
		g.Do("PUT", "/lfs/objects/"+client.KeyOf(data), string(data))
	}
	g.Store.Before(func(call coursetest.Call) error {
		if call.Key.String() == client.KeyOf(nil) {
			return fmt.Errorf("no quorum")
		}
		return nil
	})
	for range 5 { // git-lfs never asks again for an object that is refused
		if got := askAbout(g, "download", append(objects, nil)...); got.StatusCode != http.StatusTooManyRequests {
			t.Errorf("in a doubt that may pass: %d %s", got.StatusCode, got.Text)
		}
	}
	if got := askAbout(g, "download", append(objects, nil)...).Text; strings.Count(got, "href") != 2 || !strings.Contains(got, `"code":503`) {
		t.Errorf("two that are stored, and one in doubt: %s", got)
	}
	if got := askAbout(g, "download", nil); got.StatusCode != http.StatusTooManyRequests {
		t.Errorf("with all in doubt: %d %s", got.StatusCode, got.Text)
	}
	g.Store.LeaveGap()
	if got := askAbout(g, "download", objects...).Text; strings.Count(got, "href") != 2 {
		t.Errorf("in a gap: %s", got)
	}
}

func TestAFalseHintIsNotOffered(t *testing.T) {
	g, data := filestest.Start(t, lfs.Register), coursetest.Random(1, 5<<20)
	course.PostHint(t.Context(), g.Store, g.Store.AddFile(data, make([]byte, 3<<20), make([]byte, 2<<20)))
	if strings.Contains(askAbout(g, "download", data).Text, "href") {
		t.Error("it is offered")
	}
}

func TestAnObjectThatIsStoredIsNotAskedFor(t *testing.T) {
	g, data := filestest.Start(t, lfs.Register), []byte("small")
	g.Store.Add(data)
	hint(t, g.Store, large)
	if got := askAbout(g, "upload", data, large); got.StatusCode != http.StatusOK || strings.Contains(got.Text, "href") || strings.Contains(got.Text, "error") {
		t.Error("it is asked for:", got.Text)
	}
}

func TestAnObjectIsAskedForUnlessItsPutIsAcknowledged(t *testing.T) {
	g, data := filestest.Start(t, lfs.Register), []byte("small")
	hint(t, g.Store.As(666), make([]byte, len(large)))
	if got := askAbout(g, "upload", large).Text; !strings.Contains(got, "href") {
		t.Error("with a false hint:", got)
	}
	g.Store.Add(data)
	hint(t, g.Store, large)
	g.Store.Before(func(call coursetest.Call) error {
		if call.Method == "Put" {
			return client.ErrForbidden
		}
		return nil
	})
	if got := askAbout(g, "upload", data, large).Text; strings.Count(got, "href") != 2 {
		t.Error("with three copies, while puts are refused:", got)
	}
}

func TestWhatARefusedUploadLeftIsOfferedOnlyWithThreeCopies(t *testing.T) {
	for _, data := range [][]byte{[]byte("small"), coursetest.Random(1, 5<<20)} {
		g := filestest.Start(t, lfs.Register)
		if _, err := publish.Object(t.Context(), g.Store, blob.KeyOf(data), bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
		lead := append(course.ListAuthors(t.Context(), g.Store, "sha256/"+client.KeyOf(data)).Keys, blob.KeyOf(data))[0]
		for _, copies := range []int{1, 2, 3, 2} { // by the last, the node has proved the object
			g.Store.SetCopies(lead, copies)
			if got := askAbout(g, "download", data).Text; strings.Contains(got, "href") != (copies == 3) {
				t.Errorf("%d bytes with %d copies: %s", len(data), copies, got)
			}
		}
		if got := g.Do("GET", "/lfs/objects/"+client.KeyOf(data), ""); got.Text != string(data) {
			t.Errorf("%d bytes cannot be read by their address: %d", len(data), got.StatusCode)
		}
	}
}

func TestAStrangersHintMakesNoRefusedUploadSafe(t *testing.T) {
	for _, data := range [][]byte{[]byte("small"), coursetest.Random(1, 5<<20)} {
		g, sum := filestest.Start(t, lfs.Register), blob.KeyOf(data)
		g.Store.Before(func(coursetest.Call) error { return client.ErrForbidden })
		g.Do("PUT", "/lfs/objects/"+sum.String(), string(data))
		g.Store.Before(nil)
		if _, err := publish.Object(t.Context(), g.Store, sum, bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
		g.Store.SetCopies(append(course.ListAuthors(t.Context(), g.Store, "sha256/"+sum.String()).Keys, sum)[0], 1)
		if err := course.PostHint(t.Context(), g.Store.As(666), g.Store.AddFile(data, []byte("a "), []byte("lie"))); err != nil {
			t.Fatal(err)
		}
		if strings.Contains(askAbout(g, "download", data).Text, "href") {
			t.Errorf("of %d bytes: its one copy is offered", len(data))
		}
	}
}

func TestEachDoubtOfAnObjectHoldsUpItsBatch(t *testing.T) {
	g, objects := filestest.Start(t, lfs.Register), [][]byte{[]byte("sound"), []byte("now and then in doubt")}
	g.Store.Add(objects[0])
	key := g.Store.Add(objects[1])
	for range 7 {
		g.Store.Before(func(call coursetest.Call) error {
			if call.Key == key {
				return fmt.Errorf("no quorum")
			}
			return nil
		})
		if got := askAbout(g, "download", objects...); got.StatusCode != http.StatusTooManyRequests {
			t.Fatalf("in a new doubt: %d %s", got.StatusCode, got.Text)
		}
		g.Store.Before(nil)
		askAbout(g, "download", objects...)
	}
}

// The upload went through another node.
func TestPruneIsNotOfferedTheOneCopyOfARefusedUpload(t *testing.T) {
	g, data := filestest.Start(t, lfs.Register), []byte("small")
	g.Store.SetCopies(g.Store.Add(data), 1)
	if strings.Contains(askAbout(g, "download", data).Text, "href") {
		t.Error("it is offered")
	}
}

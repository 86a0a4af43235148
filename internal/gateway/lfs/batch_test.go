package lfs_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
	"driftwood/internal/known"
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
	known.Issue(t, "it is offered")
	g, data := filestest.Start(t, lfs.Register), coursetest.Random(1, 5<<20)
	course.PostHint(t.Context(), g.Store, g.Store.AddFile(data, make([]byte, 3<<20), make([]byte, 2<<20)))
	if strings.Contains(askAbout(g, "download", data).Text, "href") {
		t.Error("it is offered")
	}
}

func TestAnObjectThatIsStoredIsNotAskedFor(t *testing.T) {
	known.Issue(t, "it is asked for")
	g, data := filestest.Start(t, lfs.Register), []byte("small")
	g.Store.Add(data)
	if strings.Contains(askAbout(g, "upload", data).Text, "href") {
		t.Error("it is asked for")
	}
}

// A pull must get an object's last copy, and its batch looks just like that of a prune.
func TestPruneIsNotOfferedTheOneCopyOfARefusedUpload(t *testing.T) {
	known.Issue(t, "it is offered")
	g, data := filestest.Start(t, lfs.Register), []byte("small")
	g.Store.SetCopies(g.Store.Add(data), 1)
	if strings.Contains(askAbout(g, "download", data).Text, "href") {
		t.Error("it is offered")
	}
}

package files_test

import (
	"net/http"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/gateway/files/filestest"
)

func TestWhatWasReadBeforeItsTakedownIsGoneAtOnce(t *testing.T) {
	g := filestest.Start(t)
	file, plain := g.Store.AddSmallFile("b.txt", "a file"), g.Store.Add([]byte("a blob"))
	inner := g.Store.AddFolder("a", g.Store.AddSmallFile("x.txt", "in a folder"))
	root := g.Store.AddFolder("", inner, file).Key
	for _, c := range []struct {
		key    blob.Key
		routes []string
	}{
		{plain, []string{"/v1/files/" + plain.String()}},
		{file.Key, []string{"/v1/files/" + root.String() + "/b.txt"}},
		{inner.Key, []string{"/files/" + inner.Key.String() + "/x.txt", "/files/" + root.String() + "/a/x.txt"}},
		{root, []string{"/v1/files/" + root.String()}},
	} {
		for _, want := range []int{http.StatusOK, http.StatusGone} {
			for _, route := range c.routes {
				if got := g.Do("GET", route, ""); got.StatusCode != want {
					t.Errorf("%s: %d, want %d", route, got.StatusCode, want)
				}
			}
			g.Store.TakeDown(c.key)
		}
	}
}

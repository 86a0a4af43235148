package lfs_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
)

func TestObjectsRoundTrip(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	for _, data := range [][]byte{[]byte("small"), manifest.Folder{}.Encode(), coursetest.Random(1, 5<<20)} {
		oid := client.KeyOf(data)
		path := "/lfs/objects/" + oid
		checkOffer := func(operation string) {
			batch := g.Do("POST", "/lfs/objects/batch", fmt.Sprintf(`{"operation":%q,"objects":[{"oid":%q,"size":%d}]}`, operation, oid, len(data)))
			if !strings.Contains(batch.Text, fmt.Sprintf(`{%q:{"href":%q}}`, operation, g.Client.URL(path))) {
				t.Errorf("batch: %s", batch.Text)
			}
		}
		checkOffer("upload")
		if wrong := g.Do("PUT", path, string(data)+"!"); wrong.StatusCode != http.StatusBadRequest {
			t.Errorf("other bytes: %d", wrong.StatusCode)
		}
		if absent := g.Do("GET", path, ""); absent.StatusCode != http.StatusNotFound {
			t.Errorf("before the upload: %d", absent.StatusCode)
		}
		if put, got := g.Do("PUT", path, string(data)), g.Do("GET", path, ""); put.StatusCode != http.StatusOK || got.Text != string(data) {
			t.Errorf("%d bytes: put %d, get %d", len(data), put.StatusCode, got.StatusCode)
		}
		checkOffer("download")
	}
}

func TestBadBatches(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	for request, want := range map[string]string{
		`{`:                       "no batch request",
		`{"operation":"destroy"}`: "upload or download",
		`{"operation":"upload","transfers":["tus"]}`:           "only the basic",
		`{"operation":"upload","hash_algo":"md5"}`:             "sha256 alone",
		`{"operation":"upload","objects":[{"oid":"../../x"}]}`: `"code":422`,
	} {
		if got := g.Do("POST", "/lfs/objects/batch", request); !strings.Contains(got.Text, want) {
			t.Errorf("%s: %s", request, got.Text)
		}
	}
}

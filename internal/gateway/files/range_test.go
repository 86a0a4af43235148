package files_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/files/filestest"
)

func TestARangeOfNoBytesIsNoPartialAnswerAndRefusalsAreJSON(t *testing.T) {
	g := filestest.Start(t)
	for _, c := range []struct {
		body, header, value string
		status              int
	}{
		{"text", "Range", "bytes=-2", 206}, {"text", "Range", "bytes=0-0", 206}, {"text", "Range", "bytes=-0", 416},
		{"text", "Range", "bytes=4-", 416}, {"text", "If-Match", `"another"`, 412}, {"", "Range", "bytes=-1", 200},
	} {
		got := g.Do("GET", "/files/"+g.Store.Add([]byte(c.body)).String(), "", c.header, c.value)
		var refusal struct{ Error string }
		if json.Unmarshal([]byte(got.Text), &refusal); got.StatusCode != c.status || (refusal.Error != "") != (c.status >= 400) {
			t.Errorf("%+v: got %d %s", c, got.StatusCode, got.Text)
		}
	}
}

func TestAFileThatIsNotWhatItsManifestSaysIsNeverWhole(t *testing.T) {
	g := filestest.Start(t)
	lie := g.Store.AddFile([]byte("what it is not"), []byte("what it "), []byte("really"))
	answer, err := http.Get(g.Client.URL("/files/" + lie.Key.String()))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if body, err := io.ReadAll(answer.Body); answer.StatusCode == http.StatusOK && err == nil {
		t.Errorf("got %q", body)
	}
}

func TestAFileAndItsManifestsTextHaveDifferentTags(t *testing.T) {
	g := filestest.Start(t)
	file := g.Store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
	text, _ := g.Store.Get(t.Context(), file.Key, 1000)
	var tag string
	for _, entry := range []manifest.Entry{file, {Kind: manifest.KindFile, Key: file.Key, Sum: file.Key, Size: int64(len(text))}, file} {
		entry.Name = "l.mp4"
		g.Do("PUT", "/v1/courses/c", fmt.Sprintf(`{"key":"%s"}`, g.Store.Add(manifest.Folder{entry}.Encode())))
		got := g.Do("GET", "/files/c/l.mp4", "", "If-None-Match", tag)
		if tag = got.Header.Get("ETag"); got.StatusCode != http.StatusOK || int64(len(got.Text)) != entry.Size {
			t.Errorf("got %d %q", got.StatusCode, got.Text)
		}
	}
}

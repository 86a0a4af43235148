package lecturer

import (
	"encoding/json"
	"io"
	"mime/multipart"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/files/filestest"
)

// form returns a form of paths and contents in turn, and its type.
func form(files ...string) (body, contentType string) {
	var text strings.Builder
	w := multipart.NewWriter(&text)
	for i := 0; i < len(files); i += 2 {
		part, _ := w.CreateFormFile(url.PathEscape(files[i]), "file")
		io.WriteString(part, files[i+1])
	}
	w.Close()
	return text.String(), w.FormDataContentType()
}

func TestAnUploadedFolderHasTheKeyThatTheCommandGivesIt(t *testing.T) {
	g, dir, tree := filestest.Start(t, Register), t.TempDir(), fstest.MapFS{}
	var offers []publish.Offer
	for path, text := range map[string]string{
		".driftwoodignore": "\uFEFFanswers/\r\n!.htaccess\r\n", ".htaccess": "x", ".git/config": "x", "answers/exam.txt": "42", "empty": "",
		`week 1/"Übung" 100%.txt`: "notes", "week 1/lecture.mp4": strings.Repeat("frames ", 1<<20), "week 1.txt": "driftwood folder 1\n",
	} {
		tree[path] = &fstest.MapFile{Data: []byte(text)}
		offers = append(offers, publish.Offer{Path: path, Size: int64(len(text)), Text: []byte(text[:min(len(text), 100)])})
	}
	os.CopyFS(dir, tree)
	asked, _ := json.Marshal(offers)
	var plan struct{ Files []string }
	json.Unmarshal([]byte(g.Do("POST", "/v1/folders/plan", string(asked)).Text), &plan)
	var files []string
	for _, path := range plan.Files {
		files = append([]string{path, string(tree[path].Data)}, files...)
	}
	var halves [2]struct{ Key string }
	for i, half := range [][]string{files[:4], files[4:]} {
		body, contentType := form(half...)
		json.Unmarshal([]byte(g.Do("POST", "/v1/folders", body, "Content-Type", contentType).Text), &halves[i])
	}
	got := g.Do("POST", "/v1/folders/join", `["`+halves[0].Key+`", "`+halves[1].Key+`"]`)
	want, err := publish.Path(t.Context(), g.Store, dir, publish.Options{})
	if err != nil || len(plan.Files) != 5 || !strings.Contains(got.Text, want.Root.Key.String()) {
		t.Errorf("%v gave %s; want %s (%v)", plan.Files, got.Text, want.Root.Key, err)
	}
}

func TestAFormIsWholeOnlyWithItsClosingBoundary(t *testing.T) {
	g := filestest.Start(t, Register)
	body, contentType := form("a", "1", "b", "2")
	for length := range len(body) + 1 {
		want := 400
		if length == len(body) || length == len(body)-len("\r\n") {
			want = 201
		}
		if got := g.Do("POST", "/v1/folders", body[:length], "Content-Type", contentType); got.StatusCode != want {
			t.Fatalf("%q gave %s", body[:length], got.Text)
		}
	}
}

func TestABadUploadMakesNoFolder(t *testing.T) {
	g := filestest.Start(t, Register)
	for _, files := range [][]string{{"../a", ""}, {"/a", ""}, {"a", "", "a", ""}, {"a", "", "a/b", ""}, {"a/b", "", "a", ""}, {"a\x07", ""}, {strings.Repeat("a/", 70) + "a", ""}} {
		body, contentType := form(files...)
		if got := g.Do("POST", "/v1/folders", body, "Content-Type", contentType); got.StatusCode != 400 {
			t.Errorf("%q gave %s", files, got.Text)
		}
	}
	body, contentType := form("a", strings.Repeat("x", 1000))
	if got := g.Do("POST", "/v1/folders", body[:len(body)/2], "Content-Type", contentType); got.StatusCode != 400 {
		t.Errorf("half a form gave %s", got.Text)
	}
}

func TestAPlanOfTooManyFilesIsRefusedBeforeTheyAreParsed(t *testing.T) {
	got := filestest.Start(t, Register).Do("POST", "/v1/folders/plan", "["+strings.Repeat("{},", 250_000)+"{}]")
	if got.StatusCode != 400 || !strings.Contains(got.Text, "250000 files at most") {
		t.Error(got.StatusCode, got.Text)
	}
}

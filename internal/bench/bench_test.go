package bench

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/internal/localnet"
)

func TestAWrongAnswerEndsALoad(t *testing.T) {
	for answer, right := range map[string]bool{"lecture": true, "lectura": false, "lectures": false, "lect": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(answer)) }))
		node := &localnet.Node{API: strings.TrimPrefix(server.URL, "http://")}
		waits, _, err := load{at: node, clients: 2, calls: 5, do: set{{data: []byte("lecture")}}.getInTurn}.run(t.Context(), 0)
		if (err == nil) != right || right && len(waits) != 5 {
			t.Errorf("to the answer %q: %d calls, and the error %v", answer, len(waits), err)
		}
		server.Close()
	}
}

func TestAFetchedFolderIsComparedWithTheCourse(t *testing.T) {
	c := (&rig{scratch: t.TempDir()}).newCourse("")
	if err := errors.Join(c.write("a/b", 100), c.compare(c.dir)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(c.dir, "a/b"), bytes.Repeat([]byte{1}, 100), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := c.compare(c.dir); !errors.Is(err, errWrongBytes) {
		t.Errorf("a changed file gives %v", err)
	}
}

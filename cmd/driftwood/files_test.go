package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

// nodeWith returns the address of a node that can reach a few blobs. The first is the edition of every course.
func nodeWith(t *testing.T, body []byte, confirmed bool, others ...[]byte) string {
	routes := http.NewServeMux()
	for _, body := range append(others, body) {
		routes.HandleFunc("/v1/blobs/"+client.KeyOf(body), func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
			w.Write(body)
		})
	}
	routes.HandleFunc("/v1/blobs/", func(w http.ResponseWriter, _ *http.Request) { api.WriteError(w, client.ErrRetryLater) })
	routes.HandleFunc("/v1/takedowns/", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"taken_down":false}`)) })
	routes.HandleFunc("/v1/courses/", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(client.Edition{Number: 1, Key: client.KeyOf(body), Confirmed: confirmed})
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAPathThatAnUnconfirmedEditionLacksIsInDoubt(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 1)
	for confirmed, want := range map[bool]int{true: exitNotFound, false: exitRetryLater} {
		api := nodeWith(t, manifest.Folder{}.Encode(), confirmed)
		for _, command := range [][]string{{"ls"}, {"fetch", "-o", t.TempDir()}, {"authority", "takedown", network.AuthorityDir()}} {
			if got := network.Program.Run(t, "", append(command, "algebra/week-2", "--api", api)...); got.Code != want {
				t.Errorf("%s, with confirmed %v: %+v", command[0], confirmed, got)
			}
		}
	}
}

func TestAGetThatCannotWriteLeavesTheOldFile(t *testing.T) {
	t.Parallel()
	program, body := localtest.Start(t, 0).Program, coursetest.Random(1, 1<<20)
	tree := coursetest.Tree{"notes": []byte("mine")}
	folder := tree.Write(t)
	file := filepath.Join(folder, "notes")
	os.Chmod(file, 0o600)
	get := []string{"get", client.KeyOf(body), "-o", file, "--api", nodeWith(t, body, true)}
	if exec.Command("sh", append([]string{"-c", `ulimit -f 1; exec "$@"`, "sh", string(program)}, get...)...).Run() == nil {
		t.Error("it succeeded with no room")
	}
	tree.Check(t, folder)
	succeed(t, program, "", get...)
	coursetest.Tree{"notes": body}.Check(t, folder)
	if info, _ := os.Stat(file); info.Mode() != 0o600 {
		t.Errorf("a private file is now %v", info.Mode())
	}
}

func TestNoTakedownIsSignedInDoubt(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 1)
	exam := []byte("last year's exam")
	file := manifest.Entry{Name: "exam", Kind: manifest.KindFile, Key: blob.KeyOf(exam), Sum: blob.KeyOf(exam), Size: int64(len(exam))}
	cut := manifest.File{Sum: file.Sum, Parts: manifest.List{{Key: blob.KeyOf([]byte("out of reach")), Size: file.Size}}}.Encode()
	film := manifest.Entry{Name: "exam", Kind: manifest.KindFile, Key: blob.KeyOf(cut), Sum: file.Sum, Size: file.Size}
	for doubt, api := range map[string]string{
		"an unconfirmed edition": nodeWith(t, manifest.Folder{file}.Encode(), false, exam),
		"a part out of reach":    nodeWith(t, manifest.Folder{film}.Encode(), true, cut),
	} {
		got := network.Program.Run(t, "", "authority", "takedown", network.AuthorityDir(), "algebra/exam", "--retry=0s", "--api", api)
		if got.Code != exitRetryLater || !strings.Contains(got.Stderr, "nothing was taken down") {
			t.Errorf("%s: %+v", doubt, got)
		}
	}
}

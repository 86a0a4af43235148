//go:build unix

package drive_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The test binary stands in for the driftwood program when it is given one of
// its commands. It cheats: all nodes keep their blobs in one shared folder.
func TestMain(m *testing.M) {
	flag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	switch {
	case slices.Contains(os.Args, "found"):
	case slices.Contains(os.Args, "issue"):
		var id [8]byte
		rand.Read(id[:])
		must(os.WriteFile(flag("--out"), fmt.Appendf(nil, "%x", id), 0o644))
	case slices.Contains(os.Args, "node"):
		id, err := os.ReadFile(flag("--credential"))
		must(err)
		must(os.MkdirAll(flag("--data"), 0o755))
		n := standIn{string(id), flag("--shared"), flag("--defect")}
		must(http.ListenAndServe(flag("--api"), n.api()))
	default:
		m.Run()
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// crossedByEach is the bytes that each process says have come from other campuses.
const crossedByEach = 1009

type standIn struct{ id, shared, defect string }

func (n standIn) api() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"id": %q, "round_ms": 1000}`, n.id)
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "driftwood_maintenance_bytes_total 1\ndriftwood_crossed_bytes_total %d\n", crossedByEach)
	})
	mux.HandleFunc("PUT /v1/blobs/{key}", n.put)
	mux.HandleFunc("GET /v1/blobs/{key}", n.get)
	mux.HandleFunc("GET /v1/local/blobs/{key}", n.get)
	return mux
}

// put names itself as the only holder, which the checker must always notice.
func (n standIn) put(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	if n.defect != "forgets" {
		partial := filepath.Join(n.shared, rand.Text())
		must(os.WriteFile(partial, body, 0o644))
		must(os.Rename(partial, filepath.Join(n.shared, r.PathValue("key"))))
	}
	json.NewEncoder(w).Encode(map[string]any{"key": r.PathValue("key"), "size": len(body), "holders": []string{n.id}})
}

func (n standIn) get(w http.ResponseWriter, r *http.Request) {
	body, err := os.ReadFile(filepath.Join(n.shared, r.PathValue("key")))
	if err != nil {
		http.Error(w, `{"error": "no such blob"}`, http.StatusNotFound)
		return
	}
	if n.defect == "flips" {
		body[len(body)-1]++
	}
	w.Header().Set("Driftwood-Hops", "1")
	w.Write(body)
}

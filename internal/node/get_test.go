package node

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/gateway/api"
)

func TestAnotherLoginsDownloadsLeaveRoomForTheOwners(t *testing.T) {
	n := newFleet(t).grow(1).nodes[0]
	for size := int64(1 << 20); size > 0; size /= 2 { // from here on every body lies in a file
		for used, _ := n.folder.spool.InUse(); used+size <= spoolMemory; used, _ = n.folder.spool.InUse() {
			w, err := n.folder.spool.Create(size)
			if err != nil {
				t.Fatal(err)
			}
			defer w.Abort()
		}
	}
	server := api.New(n, "sesame")
	server.Call("GET /hold/{text}", func(_ http.ResponseWriter, r *http.Request) error {
		body, err := n.spoolUpload(strings.NewReader(r.PathValue("text")), int64(len(r.PathValue("text"))))
		if err != nil {
			return err
		}
		held, err := n.serveAs(r.Context(), body.Sum(), body, body, body)
		if err == nil {
			t.Cleanup(func() { held.Close() })
		}
		return err
	})
	hold := func(i int, token string) bool {
		request, answer := httptest.NewRequest("GET", fmt.Sprint("http://localhost/hold/", i), nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1"
		request.SetBasicAuth("", token)
		server.ServeHTTP(answer, request)
		return answer.Code == http.StatusOK
	}
	for i := range 256 {
		hold(i, "")
	}
	if !hold(256, "sesame") {
		t.Error("the owner is refused")
	}
}

func TestRangesCrossThePagesOfABodyInMemory(t *testing.T) {
	const page, size = disk.WriteSize, 3*disk.WriteSize + 70_000
	f, data := newFleet(t).grow(3), randomBlob(size)
	f.put(f.nodes[0], data)
	for _, path := range []string{"/v1/blobs/", "/v1/local/blobs/"} {
		for from, to := range map[int]int{0: size, 1: page, page - 1: page + 1, page: 3*page + 1, size - 1: size} {
			request, answer := httptest.NewRequest("GET", "http://localhost"+path+blob.KeyOf(data).String(), nil), httptest.NewRecorder()
			request.RemoteAddr = "127.0.0.1:1"
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
			api.New(f.nodes[1], "").ServeHTTP(answer, request)
			if !bytes.Equal(answer.Body.Bytes(), data[from:to]) {
				t.Errorf("%s from %d to %d: status %d, and %d bytes", path, from, to, answer.Code, answer.Body.Len())
			}
		}
	}
}

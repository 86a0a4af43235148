package files_test

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

type largestWrite struct {
	*httptest.ResponseRecorder
	bytes int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.bytes = max(w.bytes, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestAListingIsNeverWholeInMemory(t *testing.T) {
	store, server, empty := coursetest.NewStore(), api.New(nil, ""), blob.KeyOf(nil)
	files.Register(server, files.NewCourses(names.Config{Store: store}))
	var folder manifest.Folder
	for i := range 1000 {
		folder = append(folder, manifest.Entry{Name: fmt.Sprintf("%s%04d", strings.Repeat("&", 250), i), Kind: manifest.KindFile, Key: empty, Sum: empty})
	}
	request := httptest.NewRequest("GET", "http://localhost/v1/files/"+store.Add(folder.Encode()).String(), nil)
	request.RemoteAddr = "127.0.0.1:1"
	answer := &largestWrite{ResponseRecorder: httptest.NewRecorder()}
	server.ServeHTTP(answer, request)
	var item client.Item
	if err := json.Unmarshal(answer.Body.Bytes(), &item); err != nil || len(item.Entries) != len(folder) || answer.bytes > 64<<10 {
		t.Errorf("%d entries, and %d bytes in one write: %v", len(item.Entries), answer.bytes, err)
	}
}

package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
)

func (f *faculty) read(at *localnet.Node, path, part string) (int, []byte) {
	f.Helper()
	request, _ := http.NewRequestWithContext(f.Context(), "GET", at.Client.URL(path), nil)
	request.Header.Set("Range", part)
	answer, err := at.Client.HTTP.Do(request)
	if err != nil {
		f.Fatal(err)
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body) // the caller compares it
	return answer.StatusCode, body
}

func (f *faculty) bodyBytesReceived(at *localnet.Node) int {
	_, metrics := f.read(at, "/metrics", "")
	match := regexp.MustCompile(`(?m)^driftwood_body_bytes_total\{direction="received"\} (\d+)$`).FindSubmatch(metrics)
	if match == nil {
		f.Fatalf("no count of bodies' bytes in %s", metrics)
	}
	count, _ := strconv.Atoi(string(match[1]))
	return count
}

func TestSmallRangesCostLittleEvenWithNoCache(t *testing.T) {
	t.Parallel()
	const size, each = 24 << 20, 16 << 10
	f := newFaculty(t, 3)
	tree := coursetest.Tree{"table": coursetest.Random(1, size), "slides": coursetest.Random(2, 3<<20)}
	f.publish(tree)
	student := f.Grow(1, "--cache-size", "1", "--store-size", "1")[0]
	f.fetch(student, tree, "")
	expectRange := func(name string, from, length int) {
		status, body := f.read(student, "/files/algebra/"+name, fmt.Sprintf("bytes=%d-%d", from, from+length-1))
		if status != http.StatusPartialContent || !bytes.Equal(body, tree[name][from:from+length]) {
			t.Fatalf("%s from %d: %d, with %d bytes", name, from, status, len(body))
		}
	}

	before := f.bodyBytesReceived(student)
	for from := size - each; from > 0; from -= size/20 + 1 {
		expectRange("table", from, each)
	}
	if cost := f.bodyBytesReceived(student) - before; cost > size/3 {
		t.Errorf("20 ranges all over a large file cost %d bytes", cost)
	}
	expectRange("table", 1, size-1)

	before = f.bodyBytesReceived(student)
	for i := range 3 {
		expectRange("slides", (i+1)*each, each)
		time.Sleep(2100 * time.Millisecond) // for which even a cached body stays in memory
	}
	if cost := f.bodyBytesReceived(student) - before; cost > 2*len(tree["slides"]) {
		t.Errorf("three ranges of a file of one blob cost %d bytes", cost)
	}
}

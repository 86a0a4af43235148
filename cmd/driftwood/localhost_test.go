package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

func TestNoOtherProgramsPageIsTakenForLocalhosts(t *testing.T) {
	t.Parallel()
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip(err)
	}
	probe.Close()
	m := members{localtest.Start(t, 1), t}
	node := m.Nodes()[0]
	_, port, _ := net.SplitHostPort(node.API)
	if squatter, err := net.Listen("tcp", "[::1]:"+port); err == nil {
		squatter.Close()
		t.Error("another login can listen beside the node")
	}

	squatter, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	_, port, _ = net.SplitHostPort(squatter.Addr().String())
	server := api.New(nil, "")
	server.ListenAsLocalhost(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: squatter.Addr().(*net.TCPAddr).Port})
	request, answer := httptest.NewRequest("POST", "http://localhost:"+port+"/v1/blobs", nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Origin", "http://localhost:"+port)
	if server.ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), "not trusted") {
		t.Errorf("the page of one that was there first got %d %s", answer.Code, answer.Body)
	}
}

// A page can list anybody's blobs as files of its own course. Its scripts see how soon each loads, and can take that to another site.
func pageCanProbe(t *testing.T, flags ...string) bool {
	f := newFaculty(t, 3)
	reader, secret := f.Grow(1, flags...)[0], []byte("what the reader has read")
	if _, err := client.Retry(t.Context(), localtest.Patience, func() (client.Blob, error) { return reader.Client.Get(t.Context(), f.Put(f.lecturer, secret).Key) }); err != nil {
		t.Fatal(err)
	}
	base := reader.Client.URL("/files/" + f.publish(coursetest.Tree{"index.html": []byte("<script></script>"), "probe.png": secret}).Key)
	page, err := http.Get(base + "/index.html")
	if err != nil || page.StatusCode != http.StatusOK {
		t.Fatal(page, err)
	}
	page.Body.Close()
	for _, n := range f.Nodes() {
		if n != reader {
			f.Kill(n)
		}
	}
	probe, err := http.Get(base + "/probe.png")
	if err != nil {
		t.Fatal(err)
	}
	probe.Body.Close()
	return probe.StatusCode == http.StatusOK && strings.Contains(page.Header.Get("Content-Security-Policy"), "allow-scripts")
}

func TestAPageCannotProbeWhatAPrivateNodeHasRead(t *testing.T) {
	t.Parallel()
	if pageCanProbe(t, "--private") {
		t.Error("it can")
	}
}

func TestAPageCannotProbeWhatItsNodeHasRead(t *testing.T) {
	t.Parallel()
	if pageCanProbe(t) {
		t.Error("it can")
	}
}

package webdav_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/webdav"
	"driftwood/internal/known"
)

// syncTwoEditions has rclone follow a file whose bytes change, and whose size does not.
func syncTwoEditions(t *testing.T, flags ...string) {
	g, dest := filestest.Start(t, webdav.Register), t.TempDir()
	for _, text := range []string{"exam at 10", "exam at 11"} {
		url := g.Client.URL("/dav/" + g.Store.AddFolder("", g.Store.AddSmallFile("news", text)).Key.String())
		if output, err := exec.Command("rclone", append([]string{"sync", "--webdav-url", url, ":webdav:", dest}, flags...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		if got, _ := os.ReadFile(filepath.Join(dest, "news")); string(got) != text {
			t.Fatalf("rclone kept %q", got)
		}
	}
}

func TestRcloneAsTheManualRunsItSeesAChangeOfTheSameSize(t *testing.T) {
	syncTwoEditions(t, "--webdav-vendor", "owncloud")
}

func TestRcloneWithNoVendorSeesAChangeOfTheSameSize(t *testing.T) {
	known.Issue(t, "rclone kept")
	syncTwoEditions(t)
}

// copyAcrossEditions has a download break off halfway, just as a new edition comes out.
func copyAcrossEditions(t *testing.T, flags ...string) {
	g, dest := filestest.Start(t, webdav.Register), t.TempDir()
	publish := func(text string) {
		g.Do("PUT", "/v1/courses/c", fmt.Sprintf(`{"key":"%s"}`, g.Store.AddFolder("", g.Store.AddSmallFile("news", text)).Key))
	}
	publish("Monday at 10")
	node, _ := url.Parse(g.Client.URL(""))
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node); r.Out.Host = node.Host }}
	var broken atomic.Bool
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || broken.Swap(true) {
			proxy.ServeHTTP(w, r)
			return
		}
		publish("Friday at 11")
		w.Header().Set("Content-Length", "12")
		_, _ = io.WriteString(w, "Monday")
	}))
	defer link.Close()
	if output, err := exec.Command("rclone", append([]string{"copy", "--webdav-vendor", "owncloud", "--webdav-url", link.URL + "/dav/c/", ":webdav:", dest}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if got, _ := os.ReadFile(filepath.Join(dest, "news")); string(got) != "Friday at 11" {
		t.Fatalf("rclone made %q", got)
	}
}

func TestRcloneAsTheManualRunsItJoinsNoTwoEditions(t *testing.T) {
	copyAcrossEditions(t, "--low-level-retries", "1", "--multi-thread-streams", "0")
}

func TestRcloneThatResumesJoinsNoTwoEditions(t *testing.T) {
	known.Issue(t, `rclone made "Monday at 11"`)
	copyAcrossEditions(t)
}

package webdav_test

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/webdav"
)

const asOwnCloud = "--webdav-vendor=owncloud"

var keyInName = regexp.MustCompile(`-[0-9a-f]{12}/`)

// rclone runs a command from an address to a folder, and returns the paths and texts of all that is then in the folder.
func rclone(t *testing.T, command, from, dest string, flags ...string) string {
	t.Helper()
	if output, err := exec.Command("rclone", append([]string{command, "--webdav-url", from, ":webdav:", dest}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var files []string
	fs.WalkDir(os.DirFS(dest), ".", func(path string, _ fs.DirEntry, _ error) error {
		if text, err := fs.ReadFile(os.DirFS(dest), path); err == nil {
			files = append(files, keyInName.ReplaceAllString(path, "/")+": "+string(text))
		}
		return nil
	})
	return strings.Join(files, ", ")
}

func TestRcloneSeesAChangeOfTheSameSize(t *testing.T) {
	for _, c := range []struct{ flag, from, want string }{
		{"-q", "/dav/c/@editions/", "edition-2/week/news: exam at 11"},
		{"--user-agent=mirror", "/dav/c/@editions/", "edition-2/week/news: exam at 11"},
		{asOwnCloud, "/dav/c/@editions/", "edition-2/week/news: exam at 11"},
	} {
		g, dest, got := filestest.Start(t, webdav.Register), t.TempDir(), ""
		for _, text := range []string{"exam at 10", "exam at 11"} {
			g.Publish("c", g.Store.AddFolder("week", g.Store.AddSmallFile("news", text)))
			got = rclone(t, "sync", g.Client.URL(c.from), dest, c.flag)
		}
		if got != c.want {
			t.Errorf("%+v: rclone has %q", c, got)
		}
	}
}

func TestRcloneThatHeedsDatesTellsTwoKeysApart(t *testing.T) {
	g, dest := filestest.Start(t, webdav.Register), t.TempDir()
	for _, text := range []string{"exam at 10", "exam at 11"} {
		from := g.Client.URL("/dav/" + g.Store.AddFolder("", g.Store.AddSmallFile("news", text)).Key.String())
		if got := rclone(t, "sync", from, dest, asOwnCloud); got != "news: "+text {
			t.Fatalf("rclone has %q", got)
		}
	}
}

func TestRcloneIsRefusedOneFileThatItCouldTakeForAnother(t *testing.T) {
	g, dest := filestest.Start(t, webdav.Register), t.TempDir()
	for i, text := range []string{"exam at 9", "exam at 10", "exam at 11"} {
		g.Publish("c", g.Store.AddSmallFile("news", text))
		output, err := exec.Command("rclone", "copy", "--webdav-url", g.Client.URL("/dav/c/"), ":webdav:news", dest).CombinedOutput()
		got, _ := os.ReadFile(dest + "/news")
		if i == 0 && string(got) != text || i > 0 && (err == nil || !strings.Contains(string(output), "c/@editions/edition-")) {
			t.Errorf("rclone has %q of %q: %v\n%s", got, text, err, output)
		}
	}
}

// The download breaks off halfway, just as a new edition comes out.
func TestRcloneThatResumesJoinsNoTwoEditions(t *testing.T) {
	for flags, want := range map[string]string{
		"-q":       "edition-1/news: Monday at 10",
		asOwnCloud: "edition-1/news: Monday at 10",
		asOwnCloud + " --low-level-retries=1 --multi-thread-streams=0": "edition-2/news: Friday at 11",
	} {
		g := filestest.Start(t, webdav.Register)
		g.Publish("c", g.Store.AddSmallFile("news", "Monday at 10"))
		node, _ := url.Parse(g.Client.URL(""))
		proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node); r.Out.Host = node.Host }}
		var broken atomic.Bool
		link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet || broken.Swap(true) {
				proxy.ServeHTTP(w, r)
				return
			}
			g.Publish("c", g.Store.AddSmallFile("news", "Friday at 11"))
			w.Header().Set("Content-Length", "12")
			_, _ = io.WriteString(w, "Monday")
		}))
		defer link.Close()
		if got := rclone(t, "copy", link.URL+"/dav/c/@editions/", t.TempDir(), strings.Fields(flags)...); got != want {
			t.Errorf("with %s, rclone made %q", flags, got)
		}
	}
}

func TestACopyThatRcloneMadeCanBePublishedInItsOwnCourse(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	folder := "edition-1-" + g.Publish("c", g.Store.AddSmallFile("news", "first")).Key[:12]
	g.Publish("c", g.Store.AddFolder(folder, g.Store.AddSmallFile("news", "later")))
	for flag, want := range map[string]string{"-q": "edition-2/edition-1/news: later", asOwnCloud: "edition-2/edition-1/news: later"} {
		if got := rclone(t, "copy", g.Client.URL("/dav/c/@editions/"), t.TempDir(), flag); got != want {
			t.Errorf("with %s, rclone has %q", flag, got)
		}
	}
}

func TestRclonePrintsOneFileOfAnEdition(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	news := g.Store.AddSmallFile("news", "exam at 10")
	edition := "/dav/c/@editions/edition-1-" + g.Publish("c", news, g.Store.AddFolder("week 1", news)).Key[:12]
	for _, path := range []string{"news", "week 1/news"} {
		got, err := exec.Command("rclone", "cat", "--webdav-url", g.Client.URL(edition), ":webdav:"+path).Output()
		if err != nil || string(got) != "exam at 10" {
			t.Errorf("of %s it prints %q, %v", path, got, err)
		}
	}
	if got := rclone(t, "copy", g.Client.URL(edition+"/week%201/"), t.TempDir()); got != "news: exam at 10" {
		t.Errorf("a copy afterwards has %q", got)
	}
}

func TestRclonePrintsOneFileThroughAProxyThatKeepsNoConnection(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	edition := "/dav/c/@editions/edition-1-" + g.Publish("c", g.Store.AddSmallFile("a", "a"), g.Store.AddSmallFile("b", "b")).Key[:12]
	node, _ := url.Parse(g.Client.URL(""))
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: &http.Transport{DisableKeepAlives: true}, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(node)
		r.Out.Header.Set("X-Forwarded-For", "127.0.0.1")
	}})
	defer proxy.Close()
	var all sync.WaitGroup
	for _, name := range []string{"a", "b", "a", "b"} {
		all.Go(func() {
			if got, err := exec.Command("rclone", "cat", "--webdav-url", proxy.URL+edition, ":webdav:"+name).Output(); string(got) != name {
				t.Errorf("of %s it prints %q, %v", name, got, err)
			}
		})
	}
	all.Wait()
}

func TestASyncBehindAProxyGetsNoFileTwice(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	g.Publish("c", g.Store.AddSmallFile("news", ""))
	header := []string{"User-Agent", "rclone/v1.60.1", "X-Forwarded-For", "127.0.0.1", "Depth", "1"}
	g.Do("PROPFIND", "/dav/c/news", "", header...)
	g.Do("PROPFIND", "/dav/c/@editions/", "", header...)
	if got := g.Do("PROPFIND", "/dav/c/@editions/", "", header...); got.StatusCode != 207 || strings.Contains(got.Text, "news") {
		t.Error("the listing has the file too")
	}
}

package ui_test

import (
	"fmt"
	"html"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/internal/localnet/localtest"
)

func TestThePublicSitesGuardsHoldInABrowser(t *testing.T) {
	t.Parallel()
	network, dir := localtest.Start(t, 3), t.TempDir()
	write(t, filepath.Join(dir, "figure.svg"), `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><script>document.documentElement.id = "ran"</script></svg>`)
	write(t, filepath.Join(dir, "page.html"), `<!doctype html><img src="figure.svg">`)
	server := network.Grow(1, "--public", "127.0.0.1:0")[0]
	published := network.Program.Run(t, "", "publish", dir, "--name", "tides", "--api", server.API)
	said, key := published.Stderr, strings.TrimSpace(published.Stdout)
	site := regexp.MustCompile(`http://[^/\s]+`).FindString(said)
	if site == "" {
		t.Fatal(said)
	}
	p := openPage(t, site+"/files/tides/page.html")
	value := func(script string) any {
		t.Helper()
		p.await("document.readyState == 'complete'")
		got, err := p.eval(script)
		if err != nil {
			t.Fatal(err)
		}
		return got
	}

	p.await("$('img').naturalWidth == 9")
	copied := value("$('img').src")
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><img referrerpolicy="no-referrer" src="%s"><img src="%[1]s">`, copied)
	}))
	t.Cleanup(stranger.Close)
	p.do(chromedp.Navigate(stranger.URL))
	if value("[...document.images].some(picture => picture.naturalWidth > 0)") != false {
		t.Error("a site that is not listed shows the picture")
	}

	// The address for scripts is got with a consent that is then withdrawn. It is shown as a picture, and opened.
	p.do(chromedp.Navigate(site + "/#/course/" + key + "/page.html"))
	p.await("$('.consent input:enabled').click(); true")
	p.await("document.cookie != ''")
	p.do(chromedp.Navigate(site + "/files/" + key + "/figure.svg"))
	p.await("document.documentElement.id == 'ran'")
	allowed := value("location.href").(string) + "?again"
	p.do(chromedp.Navigate(site + "/"))
	p.await("document.cookie = 'driftwood-scripts=; path=/; max-age=0'; true")
	write(t, filepath.Join(dir, "README.md"), fmt.Sprintf("[Open the figure](%s)\n\n![](%[1]s)\n", strings.TrimPrefix(allowed, site)))
	publish(t, network, dir, "notes")
	p.do(chromedp.Navigate(site + "/files/notes/README.md"))
	p.await("document.readyState == 'complete' && $('img').naturalWidth == 9")
	p.click("Open the figure")
	p.await("location.search == '?again'")
	if value("document.documentElement.id") != "" {
		t.Error("a script runs with no consent")
	}
}

func TestNoPageConnectsToAnotherSiteUnasked(t *testing.T) {
	t.Parallel()
	var connections atomic.Int32
	other := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "elsewhere") }))
	other.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	other.Start()
	t.Cleanup(other.Close)
	link := `<link xmlns="http://www.w3.org/1999/xhtml" rel="preconnect" href="` + other.URL + `"/>`
	pages := map[string]string{
		"a.xhtml":      link,
		"a.svg":        `<svg xmlns="http://www.w3.org/2000/svg">` + link + `</svg>`,
		"unnamed":      "<html>" + link,
		"utf16.html":   "\xff\xfe" + strings.Join(strings.Split(link, ""), "\x00") + "\x00",
		"srcdoc.html":  "<iframe srcdoc='" + html.EscapeString(link) + "'></iframe>",
		"base.html":    `<base href="` + other.URL + `"><link rel=preconnect href=a>`,
		"slashes.html": strings.Replace(link, "http://127", `\\127`, 1),
		"style.html":   "<svg><style><p>" + link,
		"long.html":    strings.Repeat(" ", 1<<20) + link,
		"plain.html":   link + `<link rel="stylesheet" href="a.css"><a href="` + other.URL + `">More</a>`,
	}
	network, dir := localtest.Start(t, 3), t.TempDir()
	for name, text := range pages {
		write(t, filepath.Join(dir, name), text)
	}
	publish(t, network, dir, "tides")
	course := network.Nodes()[0].Client.URL("/files/tides/")
	p := openPage(t, course)
	for name := range pages {
		p.do(chromedp.Navigate(course+name), chromedp.Navigate(course+name+"?raw"))
		if connections.Swap(0) > 0 {
			t.Error("the other site was called by", name, "or the page before")
		}
	}
	p.do(chromedp.Navigate(course + "plain.html"))
	p.click("More")
	p.awaitText("elsewhere")
}

package ui_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/internal/localnet/localtest"
)

// selfConsenting is a page that tries to give the reader's consent, in the ways that need no script, and then runs one in itself and in a frame.
const selfConsenting = `<!doctype html><meta http-equiv="set-cookie" content="driftwood-scripts=quiz; path=/">
<meta http-equiv="content-security-policy" content="sandbox allow-scripts allow-same-origin"><meta name="referrer" content="unsafe-url">
<h1>still</h1><a href="%s" referrerpolicy="unsafe-url">elsewhere</a><iframe src="/#/course/quiz/index.html"></iframe>
<script>onmessage = event => document.querySelector('h1').textContent = event.data</script><iframe src="frame.html"></iframe>`

func TestAReaderAllowsACoursesScriptsAndTakesThatBack(t *testing.T) {
	t.Parallel()
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "sent by [%s]", r.Referer()) }))
	defer elsewhere.Close()
	network := localtest.Start(t, 3)
	node, dir := network.Nodes()[0], t.TempDir()
	write(t, filepath.Join(dir, "index.html"), fmt.Sprintf(selfConsenting, elsewhere.URL))
	write(t, filepath.Join(dir, "frame.html"), `<script>parent.postMessage('running', '*')</script>`)
	publish(t, network, dir, "quiz")
	page := openPage(t, node.Client.URL("/files/quiz/"))
	visit := func(url any) { page.do(chromedp.Navigate(url.(string))) }
	expectStill := func() {
		t.Helper()
		page.await("document.readyState == 'complete' && $('h1').textContent == 'still' && onmessage == null")
	}
	// toggle clicks the box in the node's own page, and returns where that page's button leads.
	toggle := func() any {
		visit(node.Client.URL("/#/course/quiz/index.html"))
		page.await("$('.consent input:enabled').click(); true")
		url, _ := page.eval("$('a[target=_blank]').href")
		return url
	}

	expectStill()
	page.click("elsewhere")
	page.awaitText("sent by []") // with the pass, that site could do the timing

	button := toggle()
	page.look("consent")
	visit(node.Client.URL("/files/quiz/"))
	page.awaitText("running")
	visit(button)
	page.awaitText("running")
	page.await("document.cookie == ''")
	page.await("document.cookie = 'driftwood-scripts=other; path=/'; true") // which is not the node's, or the next click would allow it anew
	bookmark, _ := page.eval("location.href")

	toggle()
	visit(bookmark)
	expectStill()
}

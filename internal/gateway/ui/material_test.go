package ui_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/ui"
	"driftwood/internal/localnet/localtest"
)

// allowScripts ticks the box at the node's own page, and opens the course's.
func (p page) allowScripts(node, course string) {
	p.t.Helper()
	p.do(chromedp.Navigate(node + "/#/course/" + course + "/index.html"))
	p.await("$('.consent input:enabled:not(:checked)').click(); true")
	p.do(chromedp.Navigate(node + "/files/" + course + "/"))
}

func TestAnOrdinaryWebPageWorksOnceItsScriptsAreAllowed(t *testing.T) {
	t.Parallel()
	network, dir := localtest.Start(t, 3), t.TempDir()
	node := network.Nodes()[0].Client.URL("")
	for name, text := range map[string]string{
		"index.html": `<!doctype html><title>Quiz</title><script type="module" src="/assets/app.js"></script><h1>Quiz</h1>
			<form onsubmit="window.marked = true; return false"><button>Mark</button></form><a href="week 2?from=1#top">Next</a>`,
		"assets/app.js":     "document.querySelector('h1').append(await (await fetch('questions.json')).json())",
		"questions.json":    `" on tides"`,
		"worker.js":         "postMessage(42)",
		"week 2/index.html": "<form action=../index.html><button name=again>Again</button></form><script>document.body.append('score ' + localStorage.score + location.search + location.hash)</script>",
	} {
		write(t, filepath.Join(dir, name), text)
	}
	publish(t, network, dir, "tides_1.0")

	page := openPage(t, node+"/files/tides_1.0/")
	page.awaitText("scripts, which are switched off")
	page.await("$('#driftwood-notice a').href == %q", node+"/#/course/tides_1.0/index.html")
	page.look("scripts-off")

	page.allowScripts(node, "tides_1.0")
	page.awaitText("Quiz on tides")
	page.click("Mark")
	page.await("window.marked && !$('#driftwood-notice')")
	page.await("new Promise(done => new Worker('worker.js').onmessage = event => done(event.data == 42))")
	page.await("new Promise(done => indexedDB.open('quiz').onsuccess = () => done(true))")
	page.await("navigator.serviceWorker.register('worker.js').then(() => false, () => true)")
	page.await("localStorage.score = 7; true")

	write(t, filepath.Join(dir, "questions.json"), `" on waves"`)
	publish(t, network, dir, "tides_1.0")
	page.await("fetch('questions.json').then(r => r.json()).then(text => text == ' on waves')")
	page.click("Next")
	page.awaitText("score 7?from=1#top")
	page.click("Again")
	page.awaitText("Quiz on waves")
}

func TestACourseAtItsOwnOriginReachesNeitherTheAPINorAnotherCourse(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts a browser")
	}
	g := filestest.Start(t, func(server *api.Server, _ *files.Courses) {
		ui.RegisterPublic(server)
		server.MountPages("/unguarded", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the page has reached the node's own address") }))
	})
	for _, name := range []string{"mine", "theirs"} {
		g.Publish(name, g.Store.AddSmallFile("code.js", "// of "+name), g.Store.AddSmallFile("index.html", "<body><script>document.body.append('running')</script>"))
	}
	node := g.Client.URL("")
	page := openPage(t, node+"/files/theirs/")
	page.allowScripts(node, "theirs")
	page.await("localStorage.secret = document.cookie = 'secret=1'; document.cookie = 'wide=1; domain=localhost'; true")
	theirs, _ := page.eval("location.origin")

	page.allowScripts(node, "mine")
	page.awaitText("running")
	page.await("localStorage.length == 0 && document.cookie == ''")
	const loads = `Promise.all([fetch(%[1]q, {mode: 'no-cors'}).then(r => r.status != 404, () => false), new Promise(done => document.body.append(
		Object.assign(document.createElement('script'), {src: %[1]q, onload: () => done(true), onerror: () => done(false)})))]).then(all => all.every(did => did == %[2]t))`
	page.await(loads, "/code.js", true)
	for _, address := range []string{"/v1/courses/theirs", "/files/theirs/code.js", node + "/unguarded", node + "/files/theirs/code.js", fmt.Sprint(theirs, "/code.js")} {
		page.await(loads, address, false)
	}
}

func TestAStudentReadsNotesAndGoesOnWithALecture(t *testing.T) {
	t.Parallel()
	network, dir := localtest.Start(t, 3), makeCourse(t)
	if err := os.Remove(filepath.Join(dir, "README.txt")); err != nil {
		t.Fatal(err)
	}
	write(t, filepath.Join(dir, "README.md"), "\uFEFF# Tides\n\n![The moon](moon.svg)\n\nWeek|Topic\n-|-\n1|`M2`, the **main** tide\n\n"+
		strings.Repeat("The sea rises twice a day.\n\n", 8)+"Start with [the first lecture](<lectures/01 tides.mp4>).\n")
	write(t, filepath.Join(dir, "moon.svg"), `<svg xmlns="http://www.w3.org/2000/svg" width="60" height="60"><circle cx="30" cy="30" r="28" fill="tan"/></svg>`)
	write(t, filepath.Join(dir, "lectures", "01 tides.de.srt"), "1\r\n00:00:01,000 --> 00:00:55,000\r\nDie K\xfcste\r\n")
	write(t, filepath.Join(dir, "lectures", "01 tides.vtt"), "WEBVTT\n\n00:01.000 --> 00:55.000\nThe coast\n")
	write(t, filepath.Join(dir, "lectures", "01 tides.en_GB.cc.vtt"), "WEBVTT\n\n00:01.000 --> 00:55.000\nThe shore\n")
	write(t, filepath.Join(dir, "lectures", "01 tides, part 2.vtt"), "WEBVTT\n")
	publish(t, network, dir, "tides")

	page := openPage(t, network.Nodes()[1].Client.URL("/#/course/tides"))
	const notes = "const notes = $('.viewer iframe').contentDocument;"
	page.await(notes + "notes.querySelector('h1').innerText == 'Tides' && notes.images[0].naturalWidth == 60")
	page.await(notes + "$('.viewer iframe').clientHeight >= notes.documentElement.offsetHeight")
	page.look("notes")
	page.await(notes + "notes.links[0].click(); true")

	page.await("const tracks = [...$('video').textTracks]; tracks.forEach(track => track.mode = 'hidden');" +
		"tracks.map(track => track.label + ': ' + track.cues[0].text).join() == 'German: Die Küste,British English: The shore,Captions: The coast'")
	page.await("$('video').readyState > 0 && ($('video').currentTime = 42) > 0")
	page.await("!$('video').seeking && localStorage['driftwood-positions'].includes(':42')")
	page.do(chromedp.Reload())
	page.awaitText("Going on from 0:42.")
	page.await("$('video').currentTime == 42 && !$('video').seeking")
	page.look("resumed")

	page.await("$('video').dispatchEvent(new Event('error'))")
	page.click("Try again")
	page.await("$('video').currentTime > 42.5 && $('video').played.start($('video').played.length - 1) > 41")
	page.click("Start over")
	page.await("$('video').pause(); $('video').currentTime < 42")
}

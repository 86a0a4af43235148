package ui_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

// A site is a node behind a proxy that can play faults.
type site struct {
	network *localtest.Network
	url     string
	fault   atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
}

func startSite(t *testing.T) *site {
	s := &site{network: localtest.Start(t, 3)}
	s.network.Put(s.network.Nodes()[0], nil) // waits until the young network takes puts
	s.url = silentProxy(t, s.network.Nodes()[0].API, func(w http.ResponseWriter, r *http.Request) bool {
		fault := s.fault.Load()
		return fault != nil && (*fault)(w, r)
	})
	return s
}

// silentProxy runs as the node's own account, and adds no header. It passes on all that instead does not answer.
func silentProxy(t testing.TB, behind string, instead func(http.ResponseWriter, *http.Request) (answered bool)) (url string) {
	node := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", behind }}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if instead == nil || !instead(w, r) {
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// answer takes the node's place for the addresses that have this part, until the test ends.
func (s *site) answer(t *testing.T, part string, handler http.HandlerFunc) {
	s.fault.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		matches := strings.Contains(r.RequestURI, part)
		if matches {
			handler(w, r)
		}
		return matches
	}))
	t.Cleanup(func() { s.fault.Store(nil) })
}

func saying(status int, text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, text)
	}
}

// folderOf takes paths and texts in turn.
func folderOf(t *testing.T, files ...string) string {
	dir := filepath.Join(t.TempDir(), "folder")
	for i := 0; i < len(files); i += 2 {
		write(t, filepath.Join(dir, files[i]), files[i+1])
	}
	return dir
}

func (s *site) publish(t *testing.T, name string, files ...string) {
	t.Helper()
	publish(t, s.network, folderOf(t, files...), name)
}

func (s *site) open(t *testing.T, view string) page { return openPage(t, s.url+"/#/"+view) }

func (p page) goTo(view string) {
	p.t.Helper()
	p.await("location.hash = %q; true", "#/"+view)
}

func (p page) search(text string) {
	p.t.Helper()
	p.await("if (!$('.home')) location.hash = '#/'; $('.home input').value = %q; $('.home form').requestSubmit(); true", text)
}

func TestThePageDropsNothingOfALecturersWithoutAsking(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	t.Run("files that a new edition lacks", func(t *testing.T) {
		s.publish(t, "lacks", "a.txt", "", "week/b.txt", "", "week/c.txt", "")
		p := s.open(t, "teach/lacks")
		p.chooseFolder(folderOf(t, "week/b.txt", "new"))
		p.click("Publish the new edition")
		p.awaitText("Students will lose 2 items: a.txt, week/c.txt.")
		p.click("Replace them")
		p.awaitText("Edition 2")
	})
	t.Run("editions with the same files", func(t *testing.T) {
		for _, text := range []string{"good", "rejected", "good"} {
			s.publish(t, "twins", "a.txt", text)
		}
		p := s.open(t, "teach/twins")
		p.press("Withdraw edition 1")
		p.awaitText("the same files: edition 3. Students will get the files of edition 2.")
	})
	t.Run("what is typed or chosen while the other is saved", func(t *testing.T) {
		s.publish(t, "typed", "a.txt", "")
		p := s.open(t, "teach/typed")
		p.fill("Title", "Unsaved")
		p.chooseFolder(folderOf(t, "a.txt", "new"))
		p.click("Publish the new edition")
		p.awaitText("Edition 2")
		p.await("$('[name=title]').value == 'Unsaved'")
		p.chooseFolder(folderOf(t, "a.txt", "newer"))
		p.click("Save")
		p.await("$('h1').innerText == 'Unsaved'")
		p.awaitText("1 file will be published")
	})
	t.Run("a change that was made elsewhere while the page was open", func(t *testing.T) {
		s.publish(t, "draft", "a.txt", "")
		p := s.open(t, "teach/draft")
		p.fill("Lecturer", "Ann ")
		publish(t, s.network, folderOf(t, "a.txt", ""), "draft", "--unlisted", "--title", "Draft")
		p.click("Save")
		p.awaitText("The description is saved.")
		if got, err := s.network.Nodes()[0].Client.Course(t.Context(), "draft"); err != nil || !got.Unlisted || got.Title != "Draft" || got.Lecturer != "Ann" {
			t.Errorf("%+v, %v", got, err)
		}
		p.await("$('[name=lecturer]').value == 'Ann'") // or the next Save would send it again
	})
	t.Run("a line that is added to the ignore file after the choice", func(t *testing.T) {
		p, dir := s.open(t, "teach"), folderOf(t, "a.txt", "", "solutions", "", ".driftwoodignore", "#")
		p.chooseFolder(dir)
		write(t, filepath.Join(dir, ".driftwoodignore"), "solutions")
		p.await("$('[name=course]').value = 'edited'; true")
		p.click("Publish")
		p.awaitText("has changed since you chose")
	})
	t.Run("the wish to be listed", func(t *testing.T) {
		dir := folderOf(t, "a.txt", "")
		publish(t, s.network, dir, "folder", "--unlisted")
		p := s.open(t, "teach")
		p.chooseFolder(dir)
		p.click("Publish")
		p.click("Replace them")
		p.awaitText("Published folder")
		if edition, err := s.network.Nodes()[0].Client.Course(t.Context(), "folder"); err != nil || edition.Unlisted {
			t.Errorf("%+v, %v", edition, err)
		}
	})
	t.Run("the name of the last choice, and a title with no name", func(t *testing.T) {
		p, dir := s.open(t, "teach"), folderOf(t, "n.txt", "")
		p.tabTo("Choose files")
		p.do(chromedp.SetUploadFiles(chromedp.CSS("[multiple]"), []string{filepath.Join(dir, "n.txt")}))
		p.await("$('[name=course]').value == 'n-txt'")
		p.chooseFolder(dir)
		p.await("$('[name=course]').value == 'folder'")
		p.await("$('[name=course]').value = ''; true")
		p.fill("Title", "Tides"+kb.Enter)
		p.awaitText("are not kept")
	})
	t.Run("a backslash in a name", func(t *testing.T) {
		p := s.open(t, "teach")
		p.tabTo("Choose a folder")
		p.do(chromedp.SetUploadFiles(chromedp.CSS("[webkitdirectory]"), []string{folderOf(t, `a\b.txt`, "")}))
		p.awaitText("This cannot be published")
	})
	t.Run("the edition that was published while the course was open", func(t *testing.T) {
		s.publish(t, "viewed", "README.txt", "The old text.")
		p := s.open(t, "teach/viewed")
		p.chooseFolder(folderOf(t, "README.txt", "The new text."))
		p.await("const {send} = XMLHttpRequest.prototype; XMLHttpRequest.prototype.send = function (form) { window.goOn = () => send.call(this, form) }; true")
		p.click("Publish the new edition")
		p.await("'goOn' in window")
		p.click("See it as students do")
		p.awaitText("The old text.")
		p.await("goOn(); true")
		p.awaitText("This course has changed")
		p.click("Open")
		p.awaitText("The new text.")
	})
}

func TestThePageLeadsAStudentToWhatWasAskedFor(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	node := s.network.Nodes()[0]
	s.publish(t, "tides", "README.md", "[last](notes.md#résumé) [broken](none.md)", "week-2/README.txt", "The second week.",
		"notes.md", strings.Repeat("A line.\n\n", 200)+"# Résumé", "index.html", "<script>document.write('saved: ' + localStorage.answer)</script>")
	follow := func(p page, label string) {
		p.await("$('iframe').style.height != ''") // it has loaded
		p.await("[...$('iframe').contentDocument.links].find(a => a.text == %q).click(); true", label)
	}
	// newTab returns the address that a click opens.
	newTab := func(p page) string {
		p.await("window.open = address => (window.opened = address); true")
		p.click("Open in a new tab")
		p.await("'opened' in window")
		address, _ := p.eval("opened")
		return address.(string)
	}
	t.Run("saved answers, by either name", func(t *testing.T) {
		p := s.open(t, "")
		p.allowScripts(node.Client.URL(""), "tides")
		p.await("localStorage.answer = 42; true")
		p.do(chromedp.Navigate(node.Client.URL("/#/course/tides@" + node.ID + "/index.html")))
		p.await("$('.consent input').checked && !$('a[target=_blank]').href.includes('@')")
		p.do(chromedp.Navigate(newTab(p)))
		p.awaitText("saved: 42")
	})
	t.Run("a page of the edition that is shown", func(t *testing.T) {
		s.publish(t, "moved", "quiz.html", "The first quiz.")
		p := s.open(t, "course/moved/quiz.html")
		p.awaitText("Open in a new tab")
		s.publish(t, "moved", "other.html", "")
		newTab(p)
		p.await("fetch($('a[target=_blank]').href).then(answer => answer.ok)")
	})
	t.Run("a file of the next edition", func(t *testing.T) {
		s.publish(t, "grown", "README.txt", "The first week.")
		p := s.open(t, "course/grown")
		p.awaitText("The first week.")
		s.publish(t, "grown", "README.txt", "Two weeks.", "week-2/notes.txt", "The added notes.")
		p.goTo("course/grown/week-2/notes.txt")
		p.awaitText("The added notes.")
		p.awaitText("Edition 2")
		p.goTo("course/grown/week-3")
		p.awaitText("Nothing is published there")
	})
	t.Run("a key that is mistyped", func(t *testing.T) {
		edition, err := node.Client.Course(t.Context(), "tides")
		if err != nil {
			t.Fatal(err)
		}
		p := s.open(t, "course/"+edition.Key+"0")
		p.awaitText("and this has 65")
		p.search(edition.Key[1:])
		p.awaitText("and this has 63")
		p.search(strings.ToUpper(edition.Key))
		p.awaitText("week-2")
	})
	t.Run("a path after a name", func(t *testing.T) {
		p := s.open(t, "")
		p.search("tides/week-2")
		p.awaitText("The second week.")
		p.search("tides/week-3")
		p.awaitText("Nothing is published there")
	})
	t.Run("a zip with the course's name", func(t *testing.T) {
		s.open(t, "course/tides").await(`fetch($('.total a').href).then(async zip =>
			zip.headers.get('Content-Disposition').endsWith('=tides.zip') && (await zip.text()).includes('tides/notes.md'))`)
	})
	t.Run("a heading in other notes", func(t *testing.T) {
		p := s.open(t, "course/tides")
		follow(p, "last")
		p.await("scrollY > 3000")
	})
	t.Run("a way back from a broken link", func(t *testing.T) {
		p := s.open(t, "course/tides")
		follow(p, "broken")
		p.click("Back to the course")
		p.awaitText("week-2")
	})
	t.Run("notes, once they are in reach again", func(t *testing.T) {
		p := openPage(t, s.url+"/files/tides/week-2/") // so that the browser may block the refresh
		s.answer(t, "notes.md?view", func(w http.ResponseWriter, r *http.Request) {
			api.WriteError(api.ForPeople(w, r), client.ErrRetryLater)
		})
		p.do(chromedp.Navigate(s.url + "/#/course/tides/notes.md"))
		p.await("$('iframe').contentDocument.body.innerText.includes('will try again')")
		s.fault.Store(nil)
		p.await("$('iframe').contentDocument.body.innerText.includes('A line.')")
	})
	t.Run("a followed course that the catalogue lacks, and that is then withdrawn", func(t *testing.T) {
		s.publish(t, "kept", "README.txt", "The kept text.")
		p := s.open(t, "course/kept")
		p.awaitText("Keep it on this machine")
		p.click("Follow")
		p.awaitText("Whole on this machine")
		s.answer(t, "/v1/catalogue", saying(200, `{"courses": [], "total": 0, "complete": false}`))
		p.search("Kept")
		p.await("$('.results .cards').innerText.includes('kept')")
		p.await("fetch('/v1/courses/kept', {method: 'DELETE'}).then(answer => answer.ok)")
		p.await("fetch('/v1/courses/kept').then(answer => answer.status == 410)")
		p.goTo("")
		p.awaitText("No longer available")
		p.await("$('.followed a').click(); true")
		p.awaitText("The kept text.")
		p.goTo("course/kept")
		p.awaitText("Open edition 1, which is whole")
	})
}

func TestThePageBlamesOnlyWhatIsAtFault(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	t.Run("a node that is frozen", func(t *testing.T) {
		p := s.open(t, "")
		p.await("$('#fleet').textContent.includes('s old')")
		s.answer(t, "", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		p.await("$('#health').innerText == 'Driftwood does not answer' && !$('#fleet').textContent.includes('s old')")
	})
	t.Run("a gap after a write-off", func(t *testing.T) {
		s.answer(t, "/c/editions", saying(200, `{"complete": false, "editions": [{"name": "c", "number": 3000100001, "key": "a", "time": "2026-03-01T12:00:00Z"}]}`))
		p := s.open(t, "teach/c")
		p.awaitText("editions may be missing")
		p.await("!/cannot be reached|3000100001/.test(document.body.innerText)")
	})
}

package ui_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

func link(t *testing.T, target, path string) {
	if err := os.Symlink(target, path); err != nil {
		t.Fatal(err)
	}
}

// withLinkedIgnoreFile is a folder whose solutions a browser would send.
func withLinkedIgnoreFile(t *testing.T) string {
	dir := folderOf(t, "notes.txt", "", "solutions.txt", "")
	link(t, filepath.Join(folderOf(t, "ignore", "solutions.txt"), "ignore"), filepath.Join(dir, ".driftwoodignore"))
	return dir
}

func TestThePagePublishesTheLecturersOwnFolderAsTheCommandDoes(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	node := s.network.Nodes()[0]
	open := func(t *testing.T) page { return openPage(t, node.Client.URL("/#/teach")) }
	t.Run("an ignore file that is a link", func(t *testing.T) {
		p := open(t)
		p.chooseFolder(withLinkedIgnoreFile(t))
		p.awaitText("1 file will be published")
		p.await("$('[name=course]').value = 'linked'; true")
		p.click("Publish")
		p.awaitText("Published linked")
		p.await("fetch('/v1/files/linked').then(r => r.json()).then(folder => String(folder.entries.map(e => e.name)) == 'notes.txt')")
	})
	t.Run("a folder that is dropped", func(t *testing.T) {
		p := open(t)
		p.awaitText("Choose a folder")
		p.await(`const dataTransfer = {types: ['Files'], items: [{kind: 'file', webkitGetAsEntry: () => ({isDirectory: true})}]};
			dispatchEvent(Object.assign(new Event('drop'), {dataTransfer}))`)
		p.awaitText("Which folder?")
	})
	t.Run("a name that is not UTF-8", func(t *testing.T) {
		p := open(t)
		p.offerFolder(folderOf(t, "notes.txt", "", "caf\xe9.txt", ""))
		p.awaitText("rename what has such a name")
		p.click("Publish")
		p.awaitText("Choose a folder first")
	})
	t.Run("an ignore file above, links, programs and empty folders", func(t *testing.T) {
		term := folderOf(t, ".driftwoodignore", "solutions*", "Tides/run.sh", "#!/bin/sh", "Tides/week 1/notes.txt", "The notes.", "Tides/week 1/solutions.txt", "42", "Algebra/a", "")
		dir := filepath.Join(term, "Tides")
		link(t, filepath.Join(term, "Algebra"), filepath.Join(dir, "elsewhere"))
		os.Mkdir(filepath.Join(dir, "week 2"), 0o755)
		os.Chmod(filepath.Join(dir, "run.sh"), 0o755)
		p := open(t)
		p.press("Choose a folder")
		p.await("$('.picker li') != null")
		p.await("$('.picker input').value = %q; true", filepath.Join(term, "Tide"))
		p.press("Go")
		p.awaitText("This cannot be opened")
		p.await("$('.picker input').value = %q; true", filepath.Join(term, "Algebra"))
		p.press("Go")
		p.await("$$('.picker li').length == 1 && !$('.picker .problem').innerText")
		p.press("Up one folder")
		p.press("Tides")
		p.awaitText("week 2")
		p.see("picker")
		p.press("Choose this folder")
		p.press("2 items left out")
		p.awaitText("week 1/solutions.txt: it is listed in .driftwoodignore")
		p.see("own-folder")
		p.press("Publish")
		p.awaitText("Published tides")
		want := strings.TrimSpace(s.network.Program.Run(t, "", "publish", dir, "--api", node.API).Stdout)
		if got, err := node.Client.Course(t.Context(), "tides"); got.Key != want || err != nil {
			t.Errorf("the page published %+v (%v), and the command %s", got, err, want)
		}
	})
	t.Run("a file that is added after the choice", func(t *testing.T) {
		p, dir := open(t), folderOf(t, "notes.txt", "")
		p.chooseFolder(dir)
		write(t, filepath.Join(dir, "marks.csv"), "41")
		p.click("Publish")
		p.awaitText("no longer those that you were shown")
	})
}

func TestElsewhereThePageSendsNoFileUntilTheWholeListIsConfirmed(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t), withLinkedIgnoreFile(t)
	for i := range 1200 {
		write(t, filepath.Join(dir, "gauges", fmt.Sprint(i, ".txt")), "")
	}
	p := s.open(t, "teach")
	if !p.offerFolder(dir) {
		t.Fatal("the page reads the node's disk through a proxy")
	}
	p.awaitText("1,202 files will be published")
	p.await("$('.preview details').open && $$('.preview details .lines p').flatMap(p => p.textContent.split('\\n')).length == 1202")
	p.await("$('.lines').scrollTop = 1e9; $('.lines').innerText.endsWith('solutions.txt')")
	p.see("browsers-list")
	p.click("Publish")
	p.await("document.activeElement.type == 'checkbox' && $('.upload') == null")

	p.confirmList()
	p.offerFolder(folderOf(t, "a.txt", "")) // another choice needs another confirmation
	p.awaitText("1 file will be published")
	p.click("Publish")
	p.await("document.activeElement.type == 'checkbox' && $('.upload') == null")
	p.confirmList()
	p.click("Publish")
	p.awaitText("Published folder")
}

// Each page knows the port, which its owner has opened. None may get an answer, or have the folder published blindly.
func TestNoOtherPageReadsTheLecturersDisk(t *testing.T) {
	t.Parallel()
	s, secrets := startSite(t), folderOf(t, "marks.csv", "only on the disk")
	node := s.network.Nodes()[0]
	s.publish(t, "tides", "index.html", "<script>document.title = 'runs'</script>")
	own := openPage(t, node.Client.URL("/"))
	port, _ := own.eval("fetch('/v1/disk', {method: 'POST'}).then(r => r.json()).then(disk => disk.url)")
	digest, _ := own.eval(fmt.Sprintf("fetch('%s/plan', {method: 'POST', body: JSON.stringify({path: %q})}).then(r => r.json()).then(plan => plan.digest)", port, secrets))
	attempt := fmt.Sprintf(`Promise.all([%q, '%s/publish'].map(url =>
		fetch(url, {method: 'POST', body: JSON.stringify({path: %q, digest: %q})}).then(async r => r.ok && Boolean(await r.text()), () => false))).then(String)`,
		node.Client.URL("/v1/disk"), port, secrets, digest)

	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<!doctype html>") }))
	t.Cleanup(elsewhere.Close)
	p := openPage(t, node.Client.URL("/files/tides/")) // so that the browser may block things
	refused := func(who string) {
		t.Helper()
		if got, err := p.eval(attempt); got != "false,false" {
			t.Errorf("%s got %v, %v", who, got, err)
		}
	}
	refused("a course's page")
	p.allowScripts(node.Client.URL(""), "tides")
	p.await("document.title == 'runs'")
	refused("a course's scripts")
	for who, address := range map[string]string{"another site": elsewhere.URL, "a proxy's page": s.url} {
		p.do(chromedp.Navigate(address))
		refused(who)
	}
	isStored := func() bool {
		return s.network.Program.Run(t, "", "get", client.KeyOf([]byte("only on the disk")), "--api", node.API, "--retry", localtest.Patience.String()).Code == 0
	}
	if isStored() {
		t.Error("the folder was published")
	}
	if got, err := own.eval(attempt); got != "true,true" || !isStored() {
		t.Errorf("the node's own page got %v, %v", got, err)
	}
}

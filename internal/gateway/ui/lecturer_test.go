package ui_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/internal/localnet/localtest"
)

// offerFolder goes through the node if the page offers that, and else through the browser. It reports which.
func (p page) offerFolder(dir string) (byBrowser bool) {
	p.t.Helper()
	p.tabTo("Choose a folder")
	if has, _ := p.eval("$('[webkitdirectory]') != null"); has == true {
		p.do(chromedp.SetUploadFiles(chromedp.CSS("[webkitdirectory]"), []string{dir}))
		return true
	}
	p.press("Choose a folder")
	p.await("$('.picker li') != null")
	p.await("$('.picker input').value = %q; true", dir)
	p.press("Choose this folder")
	p.await("$('.picker') == null")
	return false
}

func (p page) chooseFolder(dir string) {
	p.t.Helper()
	byBrowser := p.offerFolder(dir)
	p.awaitText("will be published")
	if byBrowser {
		p.confirmList()
	}
}

func (p page) confirmList() {
	p.t.Helper()
	p.fill("I have checked the list", " ")
}

// The lecturer and her assistant use the keyboard alone. The assistant comes through a proxy, so his browser sends the files.
func TestALecturerPublishesAFolderAndLooksAfterIt(t *testing.T) {
	t.Parallel()
	network, dir := localtest.Start(t, 4), filepath.Join(t.TempDir(), "Tides 101")
	nodes := network.Nodes()
	network.Put(nodes[0], nil) // waits until the young network takes puts
	for path, text := range map[string]string{
		"README.txt": "Week one.", "week 1/Übung: 1.txt": "", ".env": "", ".driftwoodignore": "drafts/", "drafts/exam.txt": "",
	} {
		write(t, filepath.Join(dir, path), text)
	}
	others := openPage(t, "about:blank")
	studentSees := func(text string) {
		t.Helper()
		others.do(chromedp.Navigate("about:blank"), chromedp.Navigate(nodes[2].Client.URL("/#/course/tides-101")))
		others.awaitText(text)
	}
	newEdition := func(p page, text string) {
		t.Helper()
		write(t, filepath.Join(dir, "README.txt"), text)
		p.chooseFolder(dir)
		p.press("Publish the new edition")
		p.press("Close")
	}

	page := openPage(t, nodes[0].Client.URL("/"))
	page.press("Teach")
	page.chooseFolder(dir)
	page.awaitText("2 files will be published")
	page.press("3 items left out")
	page.awaitText("drafts: it is listed in .driftwoodignore")
	page.fill("Title", "Tides and Coasts"+kb.Tab+"Ann Lee"+kb.Tab+"Why the sea rises twice a day.")
	page.see("new-course")
	page.press("Publish")
	page.awaitText("/#/course/tides-101")
	page.awaitText("Ann Lee")
	page.awaitText("With all their editions: tides-101")
	page.see("published")
	page.press("Close")
	studentSees("Week one.")

	page.press("Tides and Coasts")
	page.awaitText("What students see")
	newEdition(page, "The answers, by mistake.")
	studentSees("The answers, by mistake.")
	page.press("Withdraw edition 2")
	page.see("question")
	page.press("Withdraw it")
	page.awaitText("Edition 2 is withdrawn.")
	studentSees("Week one.")

	page.fill("The id of an assistant", nodes[1].ID+kb.Enter)
	page.awaitText("The course is shared.")
	others.do(chromedp.Navigate(silentProxy(t, nodes[1].API, nil) + "/#/course/tides-101"))
	others.press("Manage")
	for i := range 600 { // more than one form holds, and more than a listing shows at once
		write(t, filepath.Join(dir, "gauges", fmt.Sprint(i, ".txt")), fmt.Sprint("reading ", i%7))
	}
	newEdition(others, "Week two.")
	studentSees("Week two.")
	others.press("gauges")
	others.awaitText("600 items")
	others.do(chromedp.SendKeys(chromedp.CSS(".listing input"), "599"))
	others.press("599.txt")
	others.awaitText("reading 4")

	page.fill("Lecturer", "Dr Ann Lee"+kb.Enter)
	page.awaitText("by the second publisher")
	page.see("manage")
	page.press("Stop sharing")
	page.awaitText("Only you can publish it now.")
	page.press("Go back to edition 1")
	page.press("Go back to it")
	page.awaitText("has the files of edition 1 again")
	studentSees("Week one.")
	others.awaitText("Dr Ann Lee")

	others.press("Teach")
	others.chooseFolder(dir)
	others.press("Publish")
	others.awaitText("Another lecturer has the name tides-101")

	page.press("Withdraw the course")
	page.press("Withdraw it")
	page.awaitText("The course is withdrawn.")
	page.see("withdrawn")
	studentSees("This is no longer available")
}

func TestADroppedFileBecomesACourseInAGapThoughTheViewIsLeft(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	network.Put(network.Nodes()[0], nil)

	page := openPage(t, network.Nodes()[0].Client.URL("/#/teach"))
	page.awaitText("Choose a folder")
	page.await(`const real = fetch, gap = JSON.stringify({error: 'a gap', gap: 'restart'});
		window.fetch = async (...call) => (answer => answer.status == 404 ? new Response(gap, {status: 503}) : answer)(await real(...call));
		const dataTransfer = new DataTransfer();
		dataTransfer.items.add(new File(['Week one: tides.'], 'syllabus.txt'));
		$('.drop').dispatchEvent(new DragEvent('drop', {dataTransfer, bubbles: true}))`)
	page.awaitText("1 file will be published, 16 B")
	page.confirmList()
	page.press("Publish")
	page.await("$('.upload') != null")
	page.click("Courses")
	page.click("Open")
	page.awaitText("Edition 1")
	page.awaitText("Week one: tides.")
}

package ui_test

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

// see is look for the views of students and lecturers, which must do without the protocol's words.
func (p page) see(name string) {
	p.t.Helper()
	p.look(name)
	p.await(`!/\b(blob|keeper|quorum|manifest|node|ring|gap|vouch|unconfirmed|undefined|null|NaN)s?\b|[{}]|\[object/i.test(document.body.innerText)`)
}

// The student uses the keyboard alone.
func TestAStudentFindsACourseAndPlaysALecture(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 5)
	nodes, tides, other := network.Nodes(), makeCourse(t), t.TempDir()
	write(t, filepath.Join(other, "syllabus.txt"), "To be announced.")
	publish(t, network, other, "algebra", "--title", "Linear Algebra", "--lecturer", "Emmy Noether", "--description", "Vector spaces, matrices and eigenvalues.")
	publish(t, network, other, "field-data-2026")
	publish(t, network, tides, "tides-101", "--title", "Tides and Coasts", "--lecturer", "Søren Müller",
		"--description", "An introduction to oceanography: why the sea rises twice a day, and what that does to harbours, beaches and marshes.")

	page := openPage(t, nodes[1].Client.URL("/"))
	page.awaitText("3 courses")
	page.see("start")
	page.do(chromedp.KeyEvent("OCEANOGRPHY muller"))
	page.awaitText("1 course")
	page.see("results")
	page.press("Tides and Coasts")
	page.awaitText("Start with the first lecture.")
	page.press("Open it in other programs")
	page.await("(([, s3, bucket]) => fetch(`${s3}/${bucket}/README.txt`))($$('.programs code').map(e => e.innerText)).then(answer => answer.ok)")
	page.await("fetch($('.programs code').innerText, { method: 'PROPFIND', headers: { Depth: '1' } }).then(answer => answer.text()).then(xml => xml.includes('/edition-'))")
	page.await("fetch($$('.programs code')[3].innerText.replace(/s3:..([^/]*)./, '/s3/$1?prefix=')).then(answer => answer.text()).then(xml => xml.includes('/README.txt<'))")
	page.await("fetch($('.listing a[download]').href).then(answer => answer.text()).then(zip => zip.startsWith('PK'))")
	page.see("course")

	write(t, filepath.Join(tides, "README.txt"), "The exam is in May.")
	publish(t, network, tides, "tides-101")
	network.Program.Run(t, "", "course", "withdraw", "algebra", "--all", "--api", nodes[0].API)
	network.Kill(nodes[0]) // the lecturer shuts the laptop
	page.press("lectures")
	page.press("Show it as it is now")
	page.awaitText("Edition 2")
	page.press("01 tides.mp4")
	page.await("$('video').play().then(() => $('video').currentTime > 0.5)")
	page.await("$('video').currentTime = 50; true")
	page.await("$('video').played.length == 2 && $('video').played.start(1) > 49 && $('video').currentTime > 50.5")
	page.await("$('video').getVideoPlaybackQuality().totalVideoFrames > 10")
	page.press("Follow")
	page.awaitText("Whole on this machine")
	page.see("lecture")

	page.press(hostileName)
	page.awaitText("harmless words")
	page.await("fetch($('.viewer a[download]').href).then(r => r.text()).then(text => text == 'harmless words')")
	page.press("Technical details")
	page.press("Where is it?")
	page.await("$$('.node.holder').length >= 2 && $('.key') != null")
	page.awaitText("a lookup reached")
	page.await("$$('.waits circle').length > 0") // the lecture's parts were gets too
	page.look("surroundings")

	page.press("Courses")
	page.awaitText("2 courses")
	page.see("start-again")
	page.fill("Search for a course", "https://courses.example.edu/#/course/tides-101/README.txt"+kb.Enter)
	page.awaitText("The exam is in May.")

	for ref, heading := range map[string]string{
		client.KeyOf([]byte("never published")): "Nothing is published there", "algebra": "This is no longer available", "Tides 101": "There is no such course",
	} {
		page.await("location.hash = '#/course/%s'; true", ref)
		page.awaitText(heading)
		page.see("refused")
	}

	for _, node := range nodes[2:] {
		network.Kill(node)
	}
	localtest.Eventually(t, func() error { // until its last look at the catalogue is too old
		if found, err := nodes[1].Client.Search(t.Context(), "", 1); err != nil || found.Complete || found.Updating {
			return client.ErrRetryLater
		}
		return nil
	})
	page.press("Courses")
	page.awaitText("courses may be missing here")
	page.see("offline")
}

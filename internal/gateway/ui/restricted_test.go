//go:build linux

package ui_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func (c *campus) class(list string) string {
	path := filepath.Join(c.t.TempDir(), "class.csv")
	write(c.t, path, list)
	return path
}

func TestAStudentSignsInPlaysARestrictedLectureAndIsRemoved(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	token, dir := c.logins("--client", "driftwood", "--name-claim", "preferred_username"), makeCourse(t)
	c.expect(0, "check the spelling of ada and emmy", "publish", dir, "--name", "tides", "--api", c.lab.API, "--door", token,
		"--readers", c.class("\uFEFFName;Username\r\n\"Lovelace, Ada\";ADA\r\nNoether;emmy\r\n"))

	l := newLaptop(t, c.Program, false)
	l.start("Downloads/driftwood")
	home := l.awaitLine("opened", "")
	page := openPage(t, home+"#"+token)
	page.press("Continue")
	page.press("Sign in")
	page.signInAs("ada")
	page.press("Back to Driftwood")
	page.press("tides")
	page.awaitText("Start with the first lecture.")
	page.press("lectures")
	page.press("01 tides.mp4")
	page.await("$('video').play().then(() => $('video').currentTime > 0.5)")
	page.await("$('video').currentTime = 50; true")
	page.await("$('video').played.length == 2 && $('video').currentTime > 50.5")
	page.look("restricted-lecture")

	c.stopDoor() // only new names need it
	c.expect(4, "cannot reach the authority", "course", "readers", "tides", c.class("emmy\ncarl\n"), "--api", c.lab.API, "--retry", "0s")
	c.expect(0, "restricted to 1 reader.", "course", "readers", "tides", c.class("emmy\n"), "--api", c.lab.API)
	page.do(chromedp.Reload())
	page.awaitText("ada is not on this edition's list: ask its lecturer")
	page.look("removed")
}

func TestASealedExamShowsByItsCodeAndByItselfOnceItIsOpened(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	page, dir := openPage(t, "about:blank"), t.TempDir()
	if printed, code := c.inTerminal(page, "ada", "join", c.logins("--client", "driftwood"), "--no-start"); code != 0 {
		t.Fatal(printed)
	}
	student := c.startStudent()
	write(t, filepath.Join(dir, "README.md"), "Prove it. ![a figure](figure.svg)")
	write(t, filepath.Join(dir, "figure.svg"), `<svg xmlns="http://www.w3.org/2000/svg" width="40" height="40"/>`)
	write(t, filepath.Join(dir, "page", "index.html"), `<p>Question 2<img src="../figure.svg">`)
	seal := []string{"publish", dir, "--name", "exam", "--sealed", "--readers", c.class("ada"), "--door", c.server, "--api", c.lab.API}
	c.expect(5, "--name-claim", seal...)
	c.logins("--client", "driftwood", "--name-claim", "preferred_username")
	c.expect(0, "It is sealed.", seal...)
	if printed, code := c.inTerminal(page, "ada", "login"); code != 0 { // her first login brought no key
		t.Fatal(printed)
	}
	code := c.expect(0, "-", "course", "code", "exam", "--api", c.lab.API)

	const showsPaper = "(d => d.body.innerText.includes('Prove it.') && d.images[0].naturalWidth == 40)($('iframe').contentDocument)"
	page.do(chromedp.Navigate(student.Client.URL("/#/course/exam")))
	page.awaitText("This is not open yet")
	page.press("Follow")
	page.look("sealed")
	page.fill("The code", strings.ToUpper(code)+kb.Enter)
	page.await(showsPaper)
	page.await("!JSON.stringify(localStorage).includes('~')")
	page.do(chromedp.Navigate(student.Client.URL("/files/exam~" + code + "/page/")))
	page.await("document.body.innerText.includes('Question 2') && document.images[0].naturalWidth == 40")

	page.do(chromedp.Navigate(student.Client.URL("/#/course/exam")))
	page.awaitText("This is not open yet")
	c.expect(0, "restricted to 1 reader.", "course", "open", "exam", "--api", c.lab.API)
	page.await(showsPaper)
}

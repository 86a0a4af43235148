package ui_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestThePageShowsMaterialAsItsWriterMeantIt(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t), makeCourse(t)
	if err := os.Rename(filepath.Join(dir, "lectures", "01 tides.mp4"), filepath.Join(dir, "mare\u0301e.mp4")); err != nil {
		t.Fatal(err)
	}
	for path, text := range map[string]string{
		"marée.vtt": "WEBVTT\n", "marée.es-419.vtt": "WEBVTT\n\n00:00.000 --> 00:55.000\nLa marea\n", "100%.txt": "All of it.",
		"week/notes.md":     "[Everything](/100%25.txt) ![Tide](/pictures/tide.svg) <img alt=Again src='/pictures/tide.svg'>",
		"pictures/tide.svg": `<svg xmlns="http://www.w3.org/2000/svg" width="7" height="7"/>`, "site/index.html": "", "site/style.css": "",
	} {
		write(t, filepath.Join(dir, path), text)
	}
	publish(t, s.network, dir, "tides")
	t.Run("captions, however their names are spelled, and their switch", func(t *testing.T) {
		p := s.open(t, "course/tides/mare\u0301e.mp4")
		const showing = "[...$('video').textTracks].filter(track => track.mode == 'showing').map(track => track.language).join('+')"
		p.await("$$('track').length == 2 && " + showing + " == ''")
		p.await("$('select').focus(); true")
		p.do(chromedp.KeyEvent(kb.ArrowDown))
		p.await("localStorage.captions == 'es-419'")
		p.do(chromedp.Reload())
		p.await(showing + " == 'es-419' && $('select').selectedIndex == 1")
		p.see("captions")
		p.await("$('video').textTracks[0].mode = 'disabled'; true") // as the browser's own menu does
		p.await("$('select').value == 'Off' && !('captions' in localStorage)")
	})
	t.Run("notes in the chosen theme, with a link and pictures from the root", func(t *testing.T) {
		p := s.open(t, "course/tides/week/notes.md")
		const isDark = "getComputedStyle($('iframe').contentDocument.documentElement).backgroundColor == getComputedStyle($('.viewer')).backgroundColor && localStorage.theme == 'dark'"
		p.await("$('iframe').style.height != '' && ($('#theme').click(), true)")
		p.await(isDark)
		p.do(chromedp.Reload())
		p.await(isDark)
		p.await("[...$('iframe').contentDocument.images].map(image => image.naturalWidth).join() == '7,7'")
		p.await("$('iframe').contentDocument.links[0].click(); true")
		p.awaitText("All of it.")
	})
	t.Run("a folder's page", func(t *testing.T) {
		s.open(t, "course/tides/site").awaitText("Open in a new tab")
	})
	t.Run("a link with a bare per cent sign", func(t *testing.T) {
		s.open(t, "course/tides/100%.txt").awaitText("All of it.")
	})
}

func TestThePageSaysWhatIsWrong(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	dir := folderOf(t, "Übung.txt", "")
	for _, name := range "abcdefghijklmnopqrstuvwxyz" {
		write(t, filepath.Join(dir, string(name)), "")
	}
	publish(t, s.network, dir, "tides", "--title", "Marées", "--lecturer", "Søren Müller")
	t.Run("with a key, a name or a path", func(t *testing.T) {
		const half = "0123456789abcdef0123456789abcdef"
		p := s.open(t, "")
		for text, says := range map[string]string{"O" + half[1:] + half: "“O” in place 1", half + " " + half: "a space in place 33", half + half + ".": "“.” in place 65"} {
			p.search(text)
			p.awaitText(says)
		}
		p.goTo("course/ti des")
		p.awaitText("“ti des” is no course’s name")
		p.goTo("course/tides/Ubung.txt")
		p.awaitText("“Ubung.txt” was not found in tides")
	})
	t.Run("with no network", func(t *testing.T) {
		p := s.open(t, "course/tides")
		p.fill("Find in this folder", "ubung")
		p.await("$('.listing ul').innerText.startsWith('Übung.txt')")
		p.awaitText("Keep it on this machine")
		p.click("Follow")
		p.awaitText("Whole on this machine")
		s.answer(t, "/v1/health", saying(503, `{"error": "alone"}`))
		p.awaitText("Looking for the network")
		p.await("addEventListener('click', event => event.preventDefault()); true")
		p.click("Download as zip")
		p.awaitText("the zip will fail unless you follow")

		s.answer(t, "/v1/catalogue", saying(200, `{"courses": [], "total": 0, "complete": false, "updating": true}`))
		p.search("marees soren muller")
		p.await("$('.results .cards').innerText.includes('Marées') && $('.results').innerText.includes('1 course')")
	})
	t.Run("once, after a double click", func(t *testing.T) {
		p := s.open(t, "teach/tides")
		p.chooseFolder(folderOf(t, "a", ""))
		p.await("$('form').requestSubmit(); $('form').requestSubmit(); true")
		p.click("Replace them")
		p.awaitText("Published tides")
		p.await("$('dialog') == null")
	})
}

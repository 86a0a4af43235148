package ui_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"driftwood/internal/localnet/localtest"
)

// BenchmarkThePage times each step of a lecturer and a student, on a course with all its files in one folder.
// The files have a hundred contents between them, so that the time is the page's and not that of the puts.
func BenchmarkThePage(b *testing.B) {
	for _, count := range []int{10, 10_000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			network, dir := localtest.Start(b, 4), filepath.Join(b.TempDir(), "data")
			nodes := network.Nodes()
			other := network.Put(nodes[0], []byte("other files"))
			for i := range count {
				write(b, filepath.Join(dir, fmt.Sprintf("gauge-%d.txt", i)), fmt.Sprint("reading ", i%100))
			}
			page := openPage(b, nodes[0].Client.URL("/#/teach"))
			step := func(name, script, outcome string) {
				began := time.Now()
				page.await(`const click = label => $$('a, button').findLast(e => (e.ariaLabel ?? e.innerText).startsWith(label)).click();
					const type = (field, text) => Object.assign($(field), {value: text}).dispatchEvent(new Event('input'));
					%s; new Promise(function look(done) { document.body.textContent.includes(%q) ? done(true) : setTimeout(look, 5, done) })`, script, outcome)
				b.ReportMetric(time.Since(began).Seconds()*1000, "ms/"+name)
			}
			page.tabTo("Choose a folder")
			began := time.Now()
			page.chooseFolder(dir)
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms/preview")
			step("publish", "click('Publish')", "Give your students")
			nodes[0].Client.SetCourse(b.Context(), "data", other.Key)
			step("editions", "click('data')", "What students see")
			step("go-back", "click('Go back to edition 1'); click('Go back to it')", "has the files of edition 1 again")
			step("describe", "type('[name=title]', 'Gauges'); click('Save')", "is saved")
			step("withdraw-edition", "click('Withdraw edition 2'); click('Withdraw it')", "2 is withdrawn")
			step("share", fmt.Sprintf("type('[name=second]', %q); click('Share')", nodes[1].ID), "is shared")

			page.do(chromedp.Navigate(nodes[2].Client.URL("/")))
			step("search", "type('input', 'gaugse')", "Results")
			step("open", "click('Gauges')", "gauge-1.txt")
			step("click", "click('gauge-7.txt')", "reading 7")
			step("filter", fmt.Sprintf("$('.listing input') && type('.listing input', '-%d.')", count-1), fmt.Sprintf("gauge-%d.txt", count-1))

			page.do(chromedp.Navigate(nodes[0].Client.URL("/#/teach/data@" + nodes[0].ID)))
			page.awaitText("What students see")
			step("withdraw", "click('Withdraw the course'); click('Withdraw it')", "The course is withdrawn")
		})
	}
}

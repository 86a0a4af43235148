package ui_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/internal/localnet/localtest"
)

// page is a tab of a real Chromium. An uncaught exception in it fails the test, and so does whatever the
// browser had to block in our own page, such as an outside request. In a published page, blocking is right.
type page struct {
	t   testing.TB
	ctx context.Context
}

// need skips a test whose tool is missing, which `make test` rules out.
func need(t testing.TB, tool string) string {
	path, err := exec.LookPath(tool)
	if err != nil {
		t.Skipf("needs %s: `make test` installs it", tool)
	}
	return path
}

func openPage(t testing.TB, url string) page {
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(need(t, "chromium")), chromedp.NoSandbox, chromedp.WSURLReadTimeout(localtest.Patience),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 127.0.0.2, EXCLUDE *.localhost"))...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw %s", event.ExceptionDetails.Exception.Description)
		case *log.EventEntryAdded:
			if event.Entry.Source == "security" && !strings.Contains(url, "/files/") {
				t.Errorf("the browser blocked something: %s", event.Entry.Text)
			}
		}
	}))
	t.Cleanup(closeTab)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1280, 860), chromedp.Navigate(url)); err != nil {
		t.Fatal(err)
	}
	return page{t, ctx}
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, localtest.Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// eval runs JavaScript, in which $ finds an element and $$ lists elements.
func (p page) eval(script string) (any, error) {
	const shorthands = "const $ = s => document.querySelector(s), $$ = s => [...document.querySelectorAll(s)];"
	ctx, cancel := context.WithTimeout(p.ctx, localtest.Patience)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[any]("{"+shorthands+script+"}", chromedp.EvalAwaitPromise))
}

// await repeats script until it is true.
func (p page) await(script string, args ...any) {
	p.t.Helper()
	script = fmt.Sprintf(script, args...)
	localtest.Eventually(p.t, func() error {
		got, err := p.eval(script)
		if got == true {
			return nil
		}
		text, _ := p.eval("document.body.innerText")
		return fmt.Errorf("%s is %v (%v), and the page says:\n%v", script, got, err, text)
	})
}

func (p page) awaitText(text string) {
	p.t.Helper()
	p.await("document.body.innerText.includes(%q)", text)
}

func (p page) click(label string) {
	p.t.Helper()
	p.await("$$('a, button').find(e => e.innerText.startsWith(%q) && !e.disabled).click(); true", label)
}

// tabTo presses Tab until the focus is on something with this label.
func (p page) tabTo(label string) {
	p.t.Helper()
	const labelOf = "(e => (e.ariaLabel ?? e.labels?.[0]?.innerText ?? e.innerText).trim())"
	p.await("$$('a, button, input, textarea, summary').some(e => e.checkVisibility() && %s(e).startsWith(%q))", labelOf, label)
	for range 100 {
		if there, _ := p.eval(fmt.Sprintf("document.activeElement.tabIndex >= 0 && %s(document.activeElement).startsWith(%q)", labelOf, label)); there == true {
			return
		}
		p.do(chromedp.KeyEvent(kb.Tab))
	}
	p.t.Fatalf("the keyboard cannot reach %q", label)
}

// press uses a link or a button by the keyboard alone.
func (p page) press(label string) {
	p.t.Helper()
	p.fill(label, kb.Enter)
}

func (p page) fill(label, keys string) {
	p.t.Helper()
	p.tabTo(label)
	p.do(chromedp.KeyEvent(keys))
}

// audit has axe-core look for serious barriers in our own page. What is in a frame is a course's.
func (p page) audit(name string) {
	p.t.Helper()
	if isOurs, _ := p.eval("$('.brand') != null"); isOurs != true {
		return
	}
	axe, err := os.ReadFile("../../../bin/node_modules/axe-core/axe.min.js")
	if err != nil {
		p.t.Logf("%s is not audited without axe-core: `make needs` installs it", name)
		return
	}
	if loaded, _ := p.eval("'axe' in window"); loaded != true {
		p.eval(string(axe) + "; true")
	}
	found, err := p.eval(`axe.run({iframes: false, resultTypes: ['violations']}).then(({violations}) => violations
		.filter(v => ['serious', 'critical'].includes(v.impact)).flatMap(v => v.nodes.map(n => [v.id, n.html, n.failureSummary].join(' | '))).join('\n'))`)
	if found != "" {
		p.t.Errorf("in %s axe-core finds (%v):\n%v", name, err, found)
	}
}

// look checks that the view fits a phone and a laptop, and audits it. `go test -artifacts` keeps the pictures.
func (p page) look(name string) {
	p.t.Helper()
	for _, screen := range []struct {
		name          string
		width, height int64
	}{{"light-narrow", 360, 740}, {"dark", 1280, 860}, {"light", 1280, 860}} {
		scheme := &emulation.MediaFeature{Name: "prefers-color-scheme", Value: strings.TrimSuffix(screen.name, "-narrow")}
		if _, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{scheme}}); err != nil {
			p.t.Fatal(err)
		}
		p.do(chromedp.EmulateViewport(screen.width, screen.height))
		p.await("document.documentElement.scrollWidth <= %d", screen.width)
		p.audit(name + "-" + screen.name)
		picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		if err == nil {
			err = os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+"-"+screen.name+".png"), picture, 0o666)
		}
		if err != nil {
			p.t.Fatal(err)
		}
	}
}

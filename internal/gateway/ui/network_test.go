package ui_test

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/internal/dev"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// startDev returns the address of the page that `driftwood dev` invites to.
func startDev(t *testing.T, nodes int, dir string) string {
	story, out := io.Pipe()
	config := dev.Config{Program: string(localtest.Build(t)), Nodes: nodes, API: "127.0.0.1:0", Dir: dir, Out: out}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- dev.Run(ctx, config)
		out.Close()
	}()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	defer story.Close()
	for lines := bufio.NewScanner(story); lines.Scan(); {
		if url := strings.TrimSpace(lines.Text()); strings.HasSuffix(url, "/#/network") {
			return url
		}
	}
	t.Fatal("dev named no page")
	return ""
}

func TestKillingANodeOnThePage(t *testing.T) {
	t.Parallel()
	page := openPage(t, startDev(t, 8, t.TempDir()))
	page.awaitText("8 of 8")
	page.await("$$('.node.holder').length >= 3 && $$('.ring .successor').length == 8")
	page.look("ring")

	page.await("$('.node.selected').focus(); true")
	page.do(chromedp.KeyEvent(kb.ArrowRight))
	page.await("window.victim = document.activeElement.textContent; victim != 'lab-1'")
	page.await("$$('button').find(e => e.innerText == 'Kill').click(); true")
	page.await("$('.events').innerText.includes(victim + ' vanished')")
	page.look("healing")
	page.awaitText("7 of 7")
	page.await("$$('.node').length == 7 && !$('.ring').textContent.includes(victim)")

	page.click("Add a node")
	page.awaitText("8 of 8")
}

func TestANodeThatJoinsDevFromOutsideBreaksNoRing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	page := openPage(t, startDev(t, 4, dir))
	addr, _ := page.eval("fetch('/v1/status').then(answer => answer.json()).then(status => status.addr)")
	outside, err := localnet.Open(t.Context(), string(localtest.Build(t)), dir)
	if err != nil {
		t.Fatal(err)
	}
	defer outside.Close()
	node, err := outside.Add(t.Context(), localnet.Spec{Name: "outsider", Campus: "far", Flags: []string{"--join", addr.(string)}})
	if err != nil {
		t.Fatal(err)
	}
	page.await(`fetch('/v1/dev/network').then(answer => answer.json())
		.then(({members}) => members.some(m => m.status.successors[0].id == %q) && members.every(m => m.right))`, node.ID)
	page.awaitText("one correct ring")
}

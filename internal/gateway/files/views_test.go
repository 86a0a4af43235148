package files_test

import (
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
)

var inAWindow = []string{"Sec-Fetch-Dest", "document"}

func TestOnlyPeopleGetViews(t *testing.T) {
	g := filestest.Start(t)
	for _, c := range []struct{ name, text, shown string }{
		{"notes.md", "# Caf\xe9", ">Café</h1>"},
		{"NOTES.MD", "\xff\xfe#\x00 \x00a\x00", ">a</h1>"},
		{"quiz.html", "<SCRIPT src=quiz.js></SCRIPT>", "switched off"},
		{"quiz.htm", "<button onclick=mark()>", "switched off"},
		{"still.html", "<p>On &lt;script&gt; <!-- <script> --> one = 1", ""},
		{"long.md", strings.Repeat("word ", 300_000), ""},
		{"intricate.md", strings.Repeat("*a_ ", 100_000), ""},
	} {
		address := "/files/" + g.Store.AddFolder("", g.Store.AddSmallFile(c.name, c.text)).Key.String() + "/" + c.name
		got := g.Do("GET", address, "", inAWindow...)
		if !strings.Contains(got.Text, c.shown) || (got.Text == c.text) != (c.shown == "") {
			t.Errorf("%s is shown as %.300q", c.name, got.Text)
		}
		if policy := got.Header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "sandbox") || strings.Contains(policy, "allow-scripts") {
			t.Errorf("%s has the policy %q", c.name, policy)
		}
		for how, got := range map[string]filestest.Answer{
			"curl":       g.Do("GET", address, ""),
			"Java":       g.Do("GET", address, "", "Accept", "text/html, image/gif, image/jpeg, */*; q=.2"),
			"a download": g.Do("GET", address+"?download", "", inAWindow...),
			"?raw":       g.Do("GET", address+"?raw", "", inAWindow...),
		} {
			if got.Text != c.text {
				t.Errorf("%s by %s is %.300q", c.name, how, got.Text)
			}
		}
	}
}

func TestABrowserIsRefusedInPlainWords(t *testing.T) {
	g := filestest.Start(t)
	gone, away := g.Store.AddSmallFile("gone.pdf", "a"), g.Store.AddSmallFile("lost.pdf", "b")
	g.Publish("c", gone, away)
	g.Store.TakeDown(gone.Key)
	g.Store.Before(func(call coursetest.Call) error {
		if call.Key == away.Key {
			return client.ErrGapAfterReboots
		}
		return nil
	})
	for path, status := range map[string]int{"/files/c/none.pdf": 404, "/files/c/gone.pdf": 410, "/files/c/lost.pdf": 503, "/dav/c/none": 404, "/courses": 404} {
		got := g.Do("GET", path, "", inAWindow...)
		hasJargon := strings.Contains(got.Text, `"error"`) || strings.Contains(got.Text, "vouch") || strings.Contains(got.Text, gone.Key.String())
		if got.StatusCode != status || !strings.Contains(got.Text, "<h1>") || hasJargon {
			t.Errorf("%s: %d %s", path, got.StatusCode, got.Text)
		}
		if got := g.Do("GET", path, "", "Accept", "text/html"); got.StatusCode != status || !strings.HasPrefix(got.Text, `{"error"`) {
			t.Errorf("%s, for a program: %d %s", path, got.StatusCode, got.Text)
		}
	}
	if got := g.Do("GET", "/files/<b>/x.pdf", "", inAWindow...); got.StatusCode != http.StatusBadRequest || strings.Contains(got.Text, "<b>") {
		t.Errorf("a name that is markup: %d %s", got.StatusCode, got.Text)
	}
}

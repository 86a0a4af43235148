package files_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/known"
)

func TestScriptsRunOnlyWithConsentForThatCourse(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		g := filestest.Start(t, func(_ *api.Server, courses *files.Courses) { courses.Private = isPrivate })
		quiz, other := g.Store.Add([]byte("<script>quiz</script>")).String(), g.Store.Add([]byte("<script>other</script>")).String()
		open := func(path, consent string) (string, bool) {
			got := g.Do("GET", path, "", "Sec-Fetch-Dest", "document", "Cookie", "driftwood-scripts="+consent)
			if got.StatusCode != http.StatusOK {
				t.Fatalf("%s: %d", path, got.StatusCode)
			}
			return got.Request.URL.Path, strings.Contains(got.Header.Get("Content-Security-Policy"), "allow-scripts")
		}
		var consent struct{ Stamp string }
		if err := json.Unmarshal([]byte(g.Do("GET", "/v1/consent/"+quiz, "").Text), &consent); err != nil {
			t.Fatal(err)
		}
		if got := g.Do("GET", "/v1/consent/"+quiz, "", "Origin", "null"); got.StatusCode != http.StatusForbidden {
			t.Errorf("a published page that asks for its stamp gets %d", got.StatusCode)
		}
		allowed, runs := open("/files/"+quiz, consent.Stamp)
		if runs == isPrivate {
			t.Errorf("with consent, at a node whose --private is %t, scripts run: %t", isPrivate, runs)
		}
		for name, c := range map[string]struct{ path, consent string }{
			"by a cookie with no stamp":   {"/files/" + quiz, quiz},
			"unasked":                     {"/files/" + quiz, ""},
			"once consent is withdrawn":   {allowed, ""},
			"in another course":           {"/files/" + other, consent.Stamp},
			"under another course's pass": {strings.Replace(allowed, quiz, other, 1), consent.Stamp},
		} {
			if _, runs := open(c.path, c.consent); runs {
				t.Error("scripts run", name)
			}
		}
	}
}

// shown returns a page as a browser gets it, with no consent.
func shown(t *testing.T, name, page string) string {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile(name, page))
	return strings.Join(strings.Fields(g.Do("GET", "/files/c/"+name, "", "Sec-Fetch-Dest", "document").Text), " ")
}

func TestAPageWithoutConsentNamesNoSiteToConnectToEarly(t *testing.T) {
	const own = `<link rel=stylesheet href=a.css><iframe src="b.html"></iframe><a href="https://example.org/">more</a>`
	got := shown(t, "a.html", `<LINK rel=preconnect href=//example.org>`+own+`<noscript><iframe src="https://example.org/"></iframe></noscript>`)
	if got != `<LINK >`+own+`<noscript><iframe ></iframe></noscript>` {
		t.Error(got)
	}
}

func TestTheLinkToConsentKeepsThePagesScheme(t *testing.T) {
	if got := shown(t, "a.html", "<script></script>"); !strings.Contains(got, `href="//127.0.0.1:`) {
		t.Error(got)
	}
}

// Firefox ignores Connection-Allowlist, and connects to whatever such a tag names.
func TestAPageCannotHideASiteToConnectToEarly(t *testing.T) {
	known.Issue(t, "the browser is given")
	if got := shown(t, "a.xhtml", `<link xmlns="http://www.w3.org/1999/xhtml" rel="preconnect" href="//example.org"/>`); strings.Contains(got, "example.org") {
		t.Error("the browser is given", got)
	}
}

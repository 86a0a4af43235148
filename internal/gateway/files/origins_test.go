package files_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"driftwood/internal/gateway/files/filestest"
)

// The browser's policy would stop most of these too. This is the node's own guard.
func TestACoursesOriginServesItsOwnPagesAlone(t *testing.T) {
	g := filestest.Start(t)
	edition := g.Publish("a.b_c", g.Store.AddSmallFile("x.html", "<script></script>"))
	for _, ref := range []string{"a.b_c", "a.b_c@" + edition.Publisher, edition.Key} {
		var consent struct{ Stamp, Probe string }
		if err := json.Unmarshal([]byte(g.Do("GET", "/v1/consent/"+ref, "").Text), &consent); err != nil {
			t.Fatal(err)
		}
		page := consent.Probe[:strings.LastIndex(consent.Probe, "/")] + "/x.html"
		// call follows redirects, and returns the status, and where it was given.
		call := func(method, address string, headers ...string) (status int, atOrigin bool) {
			for {
				target, _ := url.Parse(address)
				request, _ := http.NewRequest(method, g.Client.URL(target.RequestURI()), nil)
				request.Host = target.Host
				for i := 0; i < len(headers); i += 2 {
					request.Header.Set(headers[i], headers[i+1])
				}
				answer, err := http.DefaultTransport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				if answer.Body.Close(); answer.StatusCode != http.StatusFound {
					return answer.StatusCode, strings.Contains(target.Host, ".localhost")
				}
				next, _ := target.Parse(answer.Header.Get("Location"))
				address = next.String()
			}
		}
		cookie := "driftwood-scripts=" + consent.Stamp + "=origin"
		for name, c := range map[string]struct {
			method, address string
			headers         []string
			status          int
			atOrigin        bool
		}{
			"its own fetch":        {"GET", page, []string{"Sec-Fetch-Site", "same-origin"}, 200, true},
			"a bookmark":           {"GET", page, []string{"Sec-Fetch-Dest", "document", "Cookie", cookie}, 200, true},
			"with no consent":      {"GET", page, []string{"Sec-Fetch-Dest", "document"}, 200, false},
			"another site's link":  {"GET", page, []string{"Sec-Fetch-Dest", "document", "Cookie", cookie, "Sec-Fetch-Site", "cross-site"}, 200, false},
			"another site's frame": {"GET", page, []string{"Sec-Fetch-Dest", "iframe", "Sec-Fetch-Site", "cross-site"}, 403, true},
			"through a proxy":      {"GET", page, []string{"X-Forwarded-For", "192.0.2.1"}, 403, true},
			"another's stamp":      {"GET", strings.Replace(page, "//", "//x.", 1), nil, 403, true},
			"the API":              {"GET", strings.Replace(page, "x.html", "v1/courses/a.b_c", 1), nil, 404, true},
			"a change":             {"POST", strings.Replace(page, "x.html", "v1/files", 1), nil, 405, true},
		} {
			if status, atOrigin := call(c.method, c.address, c.headers...); status != c.status || atOrigin != c.atOrigin {
				t.Errorf("%s, %s: %d, at the course's origin: %t", ref, name, status, atOrigin)
			}
		}
	}
}

package files_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lecturer"
)

// A site is a course of one page, its style and a handout, all of which name their take.
type site struct {
	filestest.Gateway
	t        *testing.T
	listings atomic.Int32
}

func newSite(t *testing.T) *site {
	s := &site{Gateway: filestest.Start(t, lecturer.Register), t: t}
	s.publish("one")
	s.Store.Before(func(call coursetest.Call) error {
		if call.Method == "Notes" {
			s.listings.Add(1)
		}
		return nil
	})
	return s
}

func (s *site) publish(take string) client.Edition {
	file := s.Store.AddSmallFile
	return s.Publish("c", s.Store.AddFolder("quiz", file("a.css", "style "+take), file("a.pdf", "handout "+take), file("index.html", "page "+take)))
}

// open returns the address at which a window arrives.
func (s *site) open(address, want string) *url.URL {
	s.t.Helper()
	got := s.Do("GET", address, "", "Sec-Fetch-Dest", "document")
	if got.Text != want {
		s.t.Errorf("%s: %s %q, want %q", address, got.Status, got.Text, want)
	}
	return got.Request.URL
}

func (s *site) load(page *url.URL, link string, headers ...string) filestest.Answer {
	address, _ := page.Parse(link)
	return s.Do("GET", address.Path, "", append(headers, "Sec-Fetch-Dest", "style", "Sec-Fetch-Site", "cross-site")...)
}

func TestAPagesFilesWaitForNoLookup(t *testing.T) {
	for _, address := range []string{"/files/c/quiz", "/files/c/quiz/", "/files/c/quiz/index.html"} {
		s := newSite(t)
		page := s.open(address, "page one")
		before := s.listings.Load()
		for _, link := range []string{"a.css", "../quiz/a.css"} {
			got := s.load(page, link)
			if got.Text != "style one" || s.listings.Load() != before || got.Header.Get(client.ConfirmedHeader) != "" {
				t.Errorf("%s, %s: %q after %d listings, with %v", page, link, got.Text, s.listings.Load()-before, got.Header)
			}
		}
	}
}

func TestAPageKeepsToItsEditionUntilItIsReloaded(t *testing.T) {
	s := newSite(t)
	first := s.open("/files/c/quiz/", "page one")
	s.publish("two")
	if got := s.load(first, "a.css").Text; got != "style one" {
		t.Errorf("the open page has %q", got)
	}
	if got := s.load(s.open(first.Path, "page two"), "a.css").Text; got != "style two" {
		t.Errorf("after a reload it has %q", got)
	}
	viewer := s.open(first.Path+"a.pdf", "handout two")
	if got := s.load(viewer, "", "Range", "bytes=8-").Text; got != "two" {
		t.Errorf("a link from the old page is continued with %q", got)
	}
}

func TestAPageOfAnEarlierEditionHasThatEditionsFiles(t *testing.T) {
	s := newSite(t)
	id := strings.Trim(s.Do("GET", "/v1/courses/c", "").Header.Get("ETag"), `"`)
	s.publish("two")
	for _, address := range []string{"/files/c/quiz/?edition=" + id, "/files/c/@editions/edition-" + id + "/quiz/"} {
		page := s.open(address, "page one")
		if got := s.load(s.open(page.RequestURI(), "page one"), "a.css").Text; got != "style one" {
			t.Errorf("%s has %q", page, got)
		}
	}
}

func TestAnOpenPageLosesWhatIsWithdrawnOrTakenDown(t *testing.T) {
	for name, remove := range map[string]func(*site){
		"its file":   func(s *site) { s.Store.TakeDown(blob.KeyOf([]byte("style one"))) },
		"its course": func(s *site) { s.Client.WithdrawCourse(t.Context(), "c") },
		"its edition": func(s *site) {
			s.publish("two")
			s.Client.WithdrawEdition(t.Context(), "c", 1)
		},
	} {
		s := newSite(t)
		page := s.open("/files/c/quiz/", "page one")
		remove(s)
		if got := s.load(page, "a.css"); got.StatusCode != http.StatusGone {
			t.Errorf("without %s: %s %q", name, got.Status, got.Text)
		}
	}
}

func TestAPageThatIsUnconfirmedSaysSoOfItsFiles(t *testing.T) {
	s := newSite(t)
	s.Store.Outage()
	if got := s.load(s.open("/files/c/quiz/", "page one"), "a.css"); got.Text != "style one" || got.Header.Get(client.ConfirmedHeader) != "false" {
		t.Errorf("%q, with %v", got.Text, got.Header)
	}
}

func TestAtItsOwnOriginAPagesFilesWaitForNoLookup(t *testing.T) {
	s := newSite(t)
	var consent struct{ Stamp string }
	if err := json.Unmarshal([]byte(s.Do("GET", "/v1/consent/c", "").Text), &consent); err != nil {
		t.Fatal(err)
	}
	s.Client.HTTP = &http.Client{Transport: toOneServer(s.Client.URL(""))}
	for _, take := range []string{"one", "two"} {
		s.publish(take)
		page := s.Do("GET", "/files/c/quiz/", "", "Sec-Fetch-Dest", "document")
		s.Client.HTTP.CheckRedirect = func(r *http.Request, _ []*http.Request) error {
			r.Header.Set("Cookie", "driftwood-scripts="+consent.Stamp+"=origin")
			return nil
		}
		page = s.Do("GET", page.Request.URL.Path, "", "Sec-Fetch-Dest", "document", "Cookie", "driftwood-scripts="+consent.Stamp+"=origin")
		if page.Request.URL.Path != "/quiz/" || len(page.Cookies()) != 1 {
			t.Fatalf("it is at %s, with %v", page.Request.URL, page.Header)
		}
		before := s.listings.Load()
		request, _ := http.NewRequest("GET", page.Request.URL.String()+"a.css", nil)
		request.AddCookie(page.Cookies()[0])
		got, err := s.Client.HTTP.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if got.Body.Close(); got.Header.Get("ETag") != `"`+blob.KeyOf([]byte("style "+take)).String()+`"` || s.listings.Load() != before {
			t.Errorf("take %s: %s after %d listings, with %v", take, got.Status, s.listings.Load()-before, got.Header)
		}
		s.Client.HTTP.CheckRedirect = nil
	}
}

// toOneServer stands for a browser's lookup of names under .localhost.
type toOneServer string

func (server toOneServer) RoundTrip(r *http.Request) (*http.Response, error) {
	sent := r.Clone(r.Context())
	sent.Host, sent.URL.Host = r.URL.Host, strings.TrimPrefix(string(server), "http://")
	answer, err := http.DefaultTransport.RoundTrip(sent)
	if err == nil {
		answer.Request = r
	}
	return answer, err
}

func TestOpeningAPageHasItsFolderReadAhead(t *testing.T) {
	s, asked := newSite(t), make(chan struct{})
	s.Store.Before(func(call coursetest.Call) error {
		if call.Key == blob.KeyOf([]byte("style one")) {
			close(asked)
		}
		return nil
	})
	s.open("/files/c/quiz/", "page one")
	select {
	case <-asked:
	case <-time.After(10 * time.Second):
		t.Error("nobody has asked for its style")
	}
}

func TestAPlayerLooksItsCourseUpOnceAndOutlastsNoKnownWithdrawal(t *testing.T) {
	s := newSite(t)
	player := func(address, ranges string) filestest.Answer {
		return s.Do("GET", address, "", "Range", ranges, "Icy-MetaData", "1")
	}
	s.Do("GET", "/files/c/quiz/a.pdf", "")
	oneLookup := s.listings.Load()
	pinned := player("/files/c/quiz/a.pdf", "bytes=0-").Request.URL.RequestURI()
	before := s.listings.Load()
	if before != 2*oneLookup {
		t.Errorf("a start took %d listings, and a lookup takes %d", before-oneLookup, oneLookup)
	}
	if got := player(pinned, "bytes=8-"); got.Text != "one" || s.listings.Load() != before || got.Header.Get(client.ConfirmedHeader) != "" {
		t.Errorf("%q after %d listings, with %v", got.Text, s.listings.Load()-before, got.Header)
	}
	if got := s.Do("GET", pinned, "", "Range", "bytes=8-"); got.Header.Get(client.ConfirmedHeader) != "true" || s.listings.Load() == before {
		t.Error("a program's range had no lookup:", got.Header)
	}
	s.Client.WithdrawCourse(t.Context(), "c")
	if got := player(pinned, "bytes=8-"); got.StatusCode != http.StatusGone {
		t.Error("after a withdrawal:", got.Status)
	}
}

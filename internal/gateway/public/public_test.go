package public

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/known"
)

// start publishes the course "tides", and returns the node's own port and its public one.
func start(t *testing.T, config Config, registers ...func(*api.Server, *files.Courses)) (own, site filestest.Gateway) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	own = filestest.Start(t, append(registers, func(_ *api.Server, courses *files.Courses) { go New(courses, config).Serve(t.Context(), listener) })...)
	own.Publish("tides", own.Store.AddSmallFile("a.txt", "first"))
	site = own
	site.Client = client.New("http://" + listener.Addr().String())
	return own, site
}

func TestAVisitorReadsCoursesAndNothingElse(t *testing.T) {
	_, site := start(t, Config{})
	served := []string{"/", "/ui/app.js", "/files/tides/a.txt", "/dav/tides/a.txt", "/s3/tides/a.txt", "/v1/files/tides", "/v1/courses/tides"}
	key := site.Store.Add([]byte("x")).String()
	hidden := []string{"/v1/status", "/v1/waits", "/metrics", "/readyz", "/v1/roll", "/v1/drain", "/v1/orders", "/v1/files", "/v1/notes/x",
		"/v1/blobs/" + key, "/v1/local/blobs/" + key, "/v1/where/" + key, "/v1/lookup/" + key, "/lfs/objects/" + key}
	stored := len(site.Store.Keys())
	for i, path := range append(served, hidden...) {
		got := site.Do("GET", path, "", "X-Forwarded-For", "192.0.2.1", "Driftwood-Challenge", "x")
		if (got.StatusCode == 200) != (i < len(served)) || got.Header.Get("Driftwood-Proof") != "" {
			t.Errorf("GET %s: %s %v", path, got.Status, got.Header)
		}
		for _, method := range strings.Fields("PUT POST DELETE PATCH MKCOL MOVE COPY LOCK PROPPATCH") {
			if got := site.Do(method, path, `{"key":"`+key+`"}`); got.StatusCode != 403 {
				t.Errorf("%s %s: %s", method, path, got.Status)
			}
		}
	}
	if len(site.Store.Keys()) != stored {
		t.Error("a visitor has stored something")
	}
}

func TestADoubtSaysNothingOfTheNode(t *testing.T) {
	own, site := start(t, Config{})
	path := "/files/" + strings.Repeat("0", 64)
	site.Store.Before(func(coursetest.Call) error { return errors.New("cannot read /home/ada") })
	if got := own.Do("GET", path, ""); !strings.Contains(got.Text, "ada") {
		t.Errorf("the node's user is told %s", got.Text)
	}
	if got := site.Do("GET", path, ""); got.StatusCode != 503 || strings.Contains(got.Text, "ada") {
		t.Errorf("a visitor is told %s %s", got.Status, got.Text)
	}
}

func TestNoRangeJoinsTwoEditions(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("tides", own.Store.AddSmallFile("a.txt", "other"))
	for _, gateway := range []string{"/files", "/dav", "/s3"} {
		if got := site.Do("GET", gateway+"/tides/a.txt", "", "Range", "bytes=2-"); got.StatusCode != 428 {
			t.Errorf("%s: %s", gateway, got.Status)
		}
	}
}

func TestAGreedyVisitorIsRefusedAndOthersAreServed(t *testing.T) {
	own, site := start(t, Config{Rate: 1})
	own.Publish("big", own.Store.AddSmallFile("a.bin", strings.Repeat("x", byteBurst)))
	if got := site.Do("GET", "/files/big/a.bin", "", "X-Forwarded-For", "192.0.2.1"); len(got.Text) != byteBurst {
		t.Fatal(got.Status)
	}
	// Its bytes are now spent, so all that it is let ask for stays open.
	statuses := make(chan int, maxOpen+1)
	for i := range maxOpen + 1 {
		request, _ := http.NewRequestWithContext(t.Context(), "GET", site.Client.URL("/ui/course.js"), nil)
		request.Header.Set("X-Forwarded-For", fmt.Sprintf("198.51.100.%d, 192.0.2.1", i%256))
		go func() {
			if response, err := http.DefaultClient.Do(request); err == nil {
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
				statuses <- response.StatusCode
			}
		}()
	}
	if first := <-statuses; first != 429 {
		t.Errorf("the greedy one got %d", first)
	}
	if got := site.Do("GET", "/files/tides/a.txt", "", "X-Forwarded-For", "192.0.2.2"); got.Text != "first" {
		t.Errorf("another got %s", got.Status)
	}
}

func TestAVisitorCannotChooseItsAddress(t *testing.T) {
	all := newVisitors(Config{Proxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}})
	for _, c := range []struct{ socket, forwarded, want string }{
		{"192.0.2.1:9", "192.0.2.7", "192.0.2.1"},
		{"127.0.0.1:9", "", "127.0.0.1"},
		{"[::1]:9", "192.0.2.7, 192.0.2.1:55", "192.0.2.1"},
		{"10.0.0.1:9", "192.0.2.7, 192.0.2.1, 10.0.0.2", "192.0.2.1"},
		{"10.0.0.1:9", "192.0.2.7, unknown", "10.0.0.1"},
		{"[2001:db8::5]:9", "", "2001:db8::"},
	} {
		got := all.addressOf(&http.Request{RemoteAddr: c.socket, Header: http.Header{"X-Forwarded-For": {c.forwarded}}})
		if got.String() != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestASiteIsReadAsPeopleTypeIt(t *testing.T) {
	for text, want := range map[string]Site{" https://Learn.example.edu:443/": "https://learn.example.edu", "http://a:8080": "http://a:8080",
		"learn.example.edu": "", "https://a/moodle": "", "*": "", "https://a; script-src *": ""} {
		var got Site
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: %q, %v", text, got, err)
		}
	}
}

func TestAnEditionInDoubtIsNotListedForProgramsThatSync(t *testing.T) {
	for _, inGap := range []bool{false, true} {
		own, site := start(t, Config{})
		edition, err := own.Client.Course(t.Context(), "tides")
		if err != nil {
			t.Fatal(err)
		}
		id := strings.Trim(own.Do("GET", "/v1/courses/tides", "").Header.Get("ETag"), `"`)
		if inGap {
			own.Store.LeaveGap()
		} else {
			own.Store.Outage()
		}
		for call, works := range map[string]bool{
			"PROPFIND /dav/tides/@editions/": false, "PROPFIND /dav/tides/a.txt": false, "GET /s3/tides?prefix=@editions/": false, "GET /files/tides/@editions/": false,
			"PROPFIND /dav/" + edition.Key: true, "PROPFIND /dav/tides/@editions/edition-" + id: true, "GET /s3/tides?prefix=@editions/edition-" + id + "/": true, "GET /s3/" + edition.Key: true,
			"GET /files/tides/a.txt": true, "GET /v1/files/tides": true, "GET /dav/tides/a.txt": true, "GET /s3/tides/a.txt": true,
		} {
			method, path, _ := strings.Cut(call, " ")
			if got := site.Do(method, path, "", "Depth", "1"); works && got.StatusCode >= 300 || !works && got.StatusCode != map[bool]int{false: 503, true: 428}[inGap] {
				t.Errorf("%s, in a gap %t: %s", call, inGap, got.Status)
			}
		}
	}
}

func TestAProgramIsGivenNoFolderOfAnEditionInDoubt(t *testing.T) {
	own, site := start(t, Config{})
	key := own.Publish("site", own.Store.AddSmallFile("index.html", "<a href=a.txt>")).Key
	own.Store.Outage()
	for call, want := range map[string]int{
		"GET /files/tides/": 428, "GET /files/site/": 428, "GET /files/tides/@editions/": 503, "GET /files/site/@editions/": 503,
		"HEAD /files/tides/a.txt": 200, "HEAD /s3/tides/a.txt": 200, "GET /files/" + key + "/": 200,
	} {
		method, path, _ := strings.Cut(call, " ")
		if got := site.Do(method, path, ""); got.StatusCode != want {
			t.Errorf("%s: %s", call, got.Status)
		}
	}
}

// embedWithThePassForScripts gets that pass at one address, and uses it as a browser does for a site that sends no Referer.
func embedWithThePassForScripts(t *testing.T, gotAt, usedAt string) (status int) {
	_, site := start(t, Config{})
	var consent struct{ Stamp string }
	if err := json.Unmarshal([]byte(site.Do("GET", "/v1/consent/tides", "").Text), &consent); err != nil {
		t.Fatal(err)
	}
	page := site.Do("GET", "/files/tides/a.txt", "", "X-Forwarded-For", gotAt, "Sec-Fetch-Dest", "document", "Cookie", "driftwood-scripts="+consent.Stamp)
	if !strings.Contains(page.Header.Get("Content-Security-Policy"), "allow-scripts") {
		t.Fatal(page.Status, page.Header)
	}
	return site.Do("GET", page.Request.URL.Path, "", "X-Forwarded-For", usedAt, "Sec-Fetch-Dest", "image", "Sec-Fetch-Site", "cross-site").StatusCode
}

func TestThePassForScriptsIsOneVisitors(t *testing.T) {
	for usedAt, want := range map[string]int{"192.0.2.1": 200, "192.0.2.2": 403} {
		if got := embedWithThePassForScripts(t, "192.0.2.1", usedAt); got != want {
			t.Errorf("at %s: %d", usedAt, got)
		}
	}
}

func TestAnUnlistedSiteCannotEmbedForThoseAtItsAuthorsAddress(t *testing.T) {
	known.Issue(t, "it is embedded")
	if embedWithThePassForScripts(t, "192.0.2.1", "192.0.2.1") == 200 {
		t.Error("it is embedded")
	}
}

func TestACopyByS3KeepsToOneEdition(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a", "1"), own.Store.AddSmallFile("b", "1"))
	keys := listed(t, site, "data?prefix=@editions/")
	first := site.Do("GET", "/s3/data/"+keys[0], "").Text
	own.Publish("data", own.Store.AddSmallFile("a", "2"), own.Store.AddSmallFile("b", "2"))
	if first != "1" || site.Do("GET", "/s3/data/"+keys[1], "").Text != first {
		t.Error("the next object is of another edition")
	}
}

func TestAllPagesOfAListingByMarkerAreOfOneEdition(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a", "1"), own.Store.AddSmallFile("b", "1"))
	var page struct{ NextMarker string }
	if err := xml.Unmarshal([]byte(site.Do("GET", "/s3/data?prefix=@editions/&max-keys=1", "").Text), &page); err != nil {
		t.Fatal(err)
	}
	own.Publish("data", own.Store.AddSmallFile("a", "2"), own.Store.AddSmallFile("c", "2"))
	if !strings.Contains(site.Do("GET", "/s3/data?prefix=@editions/&marker="+page.NextMarker, "").Text, "/b</Key>") {
		t.Error("the next page is of another edition")
	}
}

func TestAListingInXMLChangesNoName(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a\uFFFE", ""))
	if got := site.Do("GET", "/s3/data?prefix=@editions/", ""); got.StatusCode != 400 || !strings.Contains(got.Text, "encoding-type=url") {
		t.Errorf("plainly: %d %s", got.StatusCode, got.Text)
	}
	if got := site.Do("GET", "/s3/data?prefix=@editions/&encoding-type=url", "").Text; !strings.Contains(got, "a%EF%BF%BE") {
		t.Errorf("encoded: %s", got)
	}
}

func TestAVisitorIsToldThatAFileWasFreedAndNothingElse(t *testing.T) {
	_, site := start(t, Config{})
	site.Store.Before(func(call coursetest.Call) error {
		if call.Method == "Get" {
			return errors.Join(client.ErrFreed, errors.New("says /home/ada"))
		}
		return nil
	})
	for gateway, want := range map[string]string{"files": `"freed":true`, "dav": `"freed":true`, "s3": "<Code>Freed"} {
		got := site.Do("GET", "/"+gateway+"/"+strings.Repeat("0", 64)+"/a.txt", "")
		if got.StatusCode != 503 || !strings.Contains(got.Text, want) || strings.Contains(got.Text, "ada") || got.Header.Get("Retry-After") == "" {
			t.Errorf("at /%s/ a visitor is told %s %v %s", gateway, got.Status, got.Header, got.Text)
		}
	}
}

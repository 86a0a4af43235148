package files_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/cookiejar"
	"testing"
	"time"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
)

// These are GStreamer's requests.
func TestAPlayerThatSeeksAtItsFirstAddressKeepsToOneEdition(t *testing.T) {
	g := filestest.Start(t)
	publish := func(text string) {
		g.Publish("c", g.Store.AddSmallFile("a;1.mp4", text), g.Store.AddSmallFile("b.mp4", text))
	}
	start := func() {
		jar, _ := cookiejar.New(nil)
		g.Client.HTTP = &http.Client{Jar: jar}
	}
	plays := func(name, part, want string) {
		t.Helper()
		if got := g.Do("GET", "/files/c/"+name, "", "Icy-MetaData", "1", "Range", part); got.Text != want {
			t.Errorf("%s %s: %s %s", name, part, got.Status, got.Text)
		}
	}
	publish("take one")
	publish("take two")
	start()
	plays("a;1.mp4", "", "take two")
	publish("take six")
	plays("a;1.mp4", "bytes=5-", "two")
	plays("a;1.mp4", "bytes=1-3", "ake")
	plays("a;1.mp4", "", "take six") // a seek to the start looks just like opening it again
	plays("a;1.mp4", "bytes=5-", "six")
	plays("b.mp4", "", "take six")
	if got := g.Do("GET", "/files/c/a;1.mp4", "").Text; got != "take six" {
		t.Errorf("a download with the same cookies has %q", got)
	}
	start()
	if got := g.Do("GET", "/files/c/a;1.mp4", "", "Icy-MetaData", "1", "Range", "bytes=5-"); got.StatusCode != 428 {
		t.Errorf("a seek in no known edition: %s", got.Status)
	}
	plays("a;1.mp4", "", "take six")
}

// Once GStreamer has read to the end, its seek to byte 0 is the very request that opens the file. So that begins the newest
// edition, says so by its tag, and is continued with no byte of the old one.
func TestASeekThatLooksLikeAnOpeningBeginsTheNewestEditionWhole(t *testing.T) {
	g := filestest.Start(t)
	jar, _ := cookiejar.New(nil)
	g.Client.HTTP = &http.Client{Jar: jar}
	g.Publish("c", g.Store.AddSmallFile("a.mp3", "take one"))
	first := g.Do("GET", "/files/c/a.mp3", "", "Icy-MetaData", "1")
	g.Publish("c", g.Store.AddSmallFile("a.mp3", "take two"))
	if got := g.Do("GET", first.Request.URL.RequestURI(), "", "Icy-MetaData", "1").Text; got != "take one" {
		t.Errorf("a seek amid an answer, which goes to the second address, has %q", got)
	}
	again := g.Do("GET", "/files/c/a.mp3", "", "Icy-MetaData", "1")
	rest := g.Do("GET", "/files/c/a.mp3", "", "Icy-MetaData", "1", "Range", "bytes=5-")
	if again.Text != "take two" || rest.Text != "two" || again.Header.Get("ETag") == first.Header.Get("ETag") || again.Request.Response.Header.Get("Driftwood-Confirmed") != "true" {
		t.Errorf("it has %q and then %q, with %v", again.Text, rest.Text, again.Header)
	}
}

// GStreamer keeps its cookies for as long as the player is open, and not only while it plays.
func TestAPlayerThatOpensALectureAgainGetsTheNewest(t *testing.T) {
	g := filestest.Start(t)
	jar, _ := cookiejar.New(nil)
	g.Client.HTTP = &http.Client{Jar: jar}
	for _, take := range []string{"take one", "take two"} {
		g.Publish("c", g.Store.AddSmallFile("a.mp4", take))
		if got := g.Do("GET", "/files/c/a.mp4", "", "Icy-MetaData", "1").Text; got != take {
			t.Errorf("it plays %q, and not %q", got, take)
		}
	}
}

func TestALecturesManifestsAreFetchedWhileItsCoursesNameIsLookedUp(t *testing.T) {
	g := filestest.Start(t)
	lecture := g.Store.AddFile([]byte("take one"), []byte("take "), []byte("one"))
	lecture.Name = "a.mp4"
	g.Publish("c", g.Store.AddFolder("week", lecture))
	fetched, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	g.Store.Before(func(call coursetest.Call) error {
		if call.Method == "Get" && call.Key == lecture.Key {
			cancel()
		} else if call.Method == "Notes" {
			<-fetched.Done()
		}
		return nil
	})
	if got := g.Do("GET", "/files/c/week/a.mp4", "", "Icy-MetaData", "1", "Range", "bytes=0-"); got.Text != "take one" || !errors.Is(fetched.Err(), context.Canceled) {
		t.Errorf("%q; the lookup waited for the manifest until: %v", got.Text, fetched.Err())
	}
}

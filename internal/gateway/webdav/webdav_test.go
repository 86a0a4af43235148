package webdav_test

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/webdav"
)

func TestListingAndReading(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	week := g.Store.AddFolder("week 1", g.Store.AddSmallFile("a&b.txt", "notes"), g.Store.AddFolder("week 1"))
	root := "/dav/" + g.Store.AddFolder("", week).Key.String()
	for _, c := range []struct {
		path, depth string
		want        []string // each address, and its length
	}{
		{"", "0", []string{"/ "}},
		{"/", "1", []string{"/ ", "/week%201/ "}},
		{"/week%201", "1", []string{"/week%201/ ", "/week%201/a&b.txt 5", "/week%201/week%201/ "}},
		{"/week%201/a&b.txt", "1", []string{"/week%201/a&b.txt 5"}},
	} {
		answer := g.Do("PROPFIND", root+c.path, "", "Depth", c.depth)
		var listing struct {
			Items []struct {
				Href   string `xml:"href"`
				Length string `xml:"propstat>prop>getcontentlength"`
			} `xml:"response"`
		}
		err := xml.Unmarshal([]byte(answer.Text), &listing)
		var got []string
		for _, item := range listing.Items {
			got = append(got, strings.TrimPrefix(item.Href, root)+" "+item.Length)
		}
		if err != nil || answer.StatusCode != http.StatusMultiStatus || !slices.Equal(got, c.want) {
			t.Errorf("%s: %d %q, %v", c.path, answer.StatusCode, got, err)
		}
	}
	if got := g.Do("GET", root+"/week%201/a&b.txt", "", "Range", "bytes=1-"); got.Text != "otes" {
		t.Errorf("read %q", got.Text)
	}
}

func TestRefusals(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	broken := g.Store.AddFolder("broken", g.Store.AddSmallFile("a", "a"))
	g.Store.Corrupt(broken.Key, nil)
	root := "/dav/" + g.Store.AddFolder("", broken).Key.String()
	for _, c := range []struct {
		method, path, depth string
		want                int
	}{
		{"PROPFIND", "/broken/", "1", 503}, // never an empty folder
		{"PROPFIND", "/absent", "0", 404},
		{"PROPFIND", "/", "infinity", 403},
		{"PUT", "/new", "", 405},
		{"DELETE", "/broken", "", 405},
		{"MKCOL", "/new", "", 405},
		{"LOCK", "/", "", 405},
	} {
		if got := g.Do(c.method, root+c.path, "", "Depth", c.depth); got.StatusCode != c.want {
			t.Errorf("%+v: %d", c, got.StatusCode)
		}
	}
}

func TestPropfindAsRFC4918HasIt(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	g.Publish("c", g.Store.AddSmallFile("a.txt", "notes"))
	const named = `<propfind xmlns="DAV:"><prop><getcontentlength/><colour xmlns="urn:a&amp;b"/></prop></propfind>`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="UTF-16"?>` + named)
	for _, c := range []struct {
		path, depth, body string
		status            int
		has               string
	}{
		{"/dav/c/a.txt", "", "", 207, "<D:getetag>"},
		{"/dav/c/a.txt", "0", wide, 207, "<D:prop><D:getcontentlength>5</D:getcontentlength></D:prop>"},
		{"/dav/c/a.txt", "0", named, 207, `<colour xmlns="urn:a&amp;b"/></D:prop><D:status>HTTP/1.1 404`},
		{"/dav/c/a.txt", "0", `<propfind xmlns="DAV:"><propname/></propfind>`, 207, "<D:getetag></D:getetag>"},
		{"/dav/c/a.txt", "0", "<propfind", 400, "error"},
		{"/dav/c/", "", "", 403, "propfind-finite-depth"},
		{"/dav/", "0", "", 207, "<D:collection/>"},
		{"/dav/", "1", "", 403, "error"},
	} {
		got := g.Do("PROPFIND", c.path, c.body, "Depth", c.depth)
		if got.StatusCode != c.status || !strings.Contains(got.Text, c.has) || strings.Contains(got.Text, "lockentry") {
			t.Errorf("%+v: %d %s", c, got.StatusCode, got.Text)
		}
	}
}

// A mount reads as far as the size that it last saw.
func TestTheStartOfAFileThatHasGrownIsNotTakenForTheWhole(t *testing.T) {
	g := filestest.Start(t, webdav.Register)
	g.Publish("c", g.Store.AddSmallFile("news", "at 9"))
	g.Publish("c", g.Store.AddSmallFile("news", "at 10"))
	for part, want := range map[string]int{"bytes=0-3": 428, "bytes=0-4": 206, "bytes=0-": 206} {
		if got := g.Do("GET", "/dav/c/news", "", "Range", part); got.StatusCode != want {
			t.Errorf("%s: %d %s", part, got.StatusCode, got.Text)
		}
	}
}

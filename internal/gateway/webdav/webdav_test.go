package webdav_test

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
	"testing"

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

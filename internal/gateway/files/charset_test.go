package files_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// getFromFolderOf gets a path from a folder that holds one file.
func getFromFolderOf(name, content, path string) *httptest.ResponseRecorder {
	store, server := coursetest.NewStore(), api.New(nil, "")
	files.Register(server, files.NewCourses(names.Config{Store: store}))
	folder := store.AddFolder("", store.AddSmallFile(name, content))
	request := httptest.NewRequest("GET", "http://localhost/files/"+folder.Key.String()+"/"+path, nil)
	request.RemoteAddr = "127.0.0.1:1"
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, request)
	return answer
}

func TestTextIsLabelledOnlyWithTheCharsetThatItHas(t *testing.T) {
	for _, c := range []struct{ name, content, want string }{
		{"plain.html", "<p>Größe", "text/html; charset=utf-8"},
		{"western.html", "<meta charset=windows-1252><p>Gr\xf6\xdfe", "text/html"},
		{"seven-bit.html", "<META http-equiv=Content-Type content='text/html; charset=iso-2022-jp'>\x1b$B$\"\x1b(B", "text/html"},
		{"declared.css", `@charset "iso-8859-1";`, "text/css"},
		{"about-html.txt", "<meta charset=latin1> Größe", "text/plain; charset=utf-8"},
		{"late.csv", strings.Repeat("1;2\n", 100_000) + "Gr\xf6\xdfe", "text/csv"},
		{"long.txt", strings.Repeat("€", 500_000), "text/plain; charset=utf-8"},
		{"wide.txt", "\xff\xfeG\x00", "text/plain; charset=utf-16"},
		{"README", "caf\xe9", "text/plain"},
	} {
		answer := getFromFolderOf(c.name, c.content, c.name)
		if got := answer.Header().Get("Content-Type"); got != c.want || answer.Body.String() != c.content {
			t.Errorf("%s is %q, with %d of %d bytes", c.name, got, answer.Body.Len(), len(c.content))
		}
	}
}

func TestAListingsLinksAreBareNames(t *testing.T) {
	for name, link := range map[string]string{"year=2027.csv": "year=2027.csv", "c++: q&a": "c%2B%2B%3A%20q%26a"} {
		if page := getFromFolderOf(name, "rows", "").Body.String(); !strings.Contains(page, `href="`+link+`"`) {
			t.Errorf("no link %s in %s", link, page)
		}
		if got := getFromFolderOf(name, "rows", link).Body.String(); got != "rows" {
			t.Errorf("%s leads to %q", link, got)
		}
	}
}

package lfs_test

import (
	"strings"
	"testing"

	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
)

func TestALinkCarriesTheTokenOnlyWhereThatIsSafe(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	batch := `{"operation":"download","objects":[{"oid":"` + g.Store.Add([]byte("x")).String() + `","size":1}]}`
	ask := func(headers ...string) string {
		return g.Do("POST", "/lfs/objects/batch", batch, append(headers, "Authorization", "Bearer sesame")...).Text
	}
	if got := ask("X-Forwarded-For", "127.0.0.1", "X-Forwarded-Proto", "https"); !strings.Contains(got, "https://") || !strings.Contains(got, "sesame") {
		t.Error(got)
	}
	if got := ask(); !strings.Contains(got, "http://") || strings.Contains(got, "sesame") {
		t.Error(got)
	}
}

func TestAnUploadThatWouldBeRefusedIsNotOffered(t *testing.T) {
	own := filestest.Start(t, lfs.Register)
	reader := filestest.Start(t, lfs.Register, func(_ *api.Server, courses *files.Courses) { courses.MayPublish = false })
	for name, c := range map[string]struct {
		node    filestest.Gateway
		size    string
		headers []string
		status  int
	}{
		"a reader's node":    {reader, "1", nil, 403},
		"another machine":    {own, "1", []string{"X-Forwarded-For", "192.0.2.1"}, 401},
		"one who only reads": {own, "1", []string{"X-Forwarded-For", "127.0.0.1"}, 401},
		"a negative size":    {own, "-1", nil, 200},
	} {
		got := c.node.Do("POST", "/lfs/objects/batch", `{"operation":"upload","objects":[{"oid":"`+strings.Repeat("0", 64)+`","size":`+c.size+`}]}`, c.headers...)
		if got.StatusCode != c.status || strings.Contains(got.Text, "href") || !strings.Contains(got.Text, `"message"`) {
			t.Errorf("%s: %s %s", name, got.Status, got.Text)
		}
	}
}

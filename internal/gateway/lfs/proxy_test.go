package lfs_test

import (
	"strings"
	"testing"

	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lfs"
)

func TestALinkCarriesTheTokenOnlyWhereThatIsSafe(t *testing.T) {
	g := filestest.Start(t, lfs.Register)
	batch := `{"operation":"upload","objects":[{"oid":"` + strings.Repeat("0", 64) + `","size":1}]}`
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

package files_test

import (
	"net/http"
	"testing"

	"driftwood/internal/gateway/files/filestest"
)

// A browser asks for modules and fonts by the rules of CORS, and a sandboxed page's Origin is "null".
func TestOnlyAPageWithItsPassMayReadItsCourse(t *testing.T) {
	g := filestest.Start(t)
	bare := "/files/" + g.Store.Add([]byte("export {}")).String()
	withPass := g.Do("GET", bare, "", "Sec-Fetch-Dest", "document").Request.URL.Path
	if got := g.Do("GET", withPass, "", "Origin", "null"); got.StatusCode != http.StatusOK || got.Header.Get("Access-Control-Allow-Origin") != "null" {
		t.Errorf("with its pass: %d, %v", got.StatusCode, got.Header)
	}
	for path, origin := range map[string]string{bare: "null", bare + "~0000000000000000": "null", withPass: "https://evil.example"} {
		if got := g.Do("GET", path, "", "Origin", origin); got.StatusCode != http.StatusForbidden {
			t.Errorf("%s from %s: %d", path, origin, got.StatusCode)
		}
	}
}

package call

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/lab/record"
)

func TestAnswersAreSortedByWhatTheAPIAllows(t *testing.T) {
	const body = "lecture"
	key := sha256.Sum256([]byte(body))
	receipt := func(size int, holders string) string {
		return fmt.Sprintf(`{"key": "%x", "size": %d, "holders": [%s]}`, key, size, holders)
	}
	const a, b, c = `"aaaaaaaaaaaaaaaa"`, `"bbbbbbbbbbbbbbbb"`, `"cccccccccccccccc00"`
	get := func(ctx context.Context, c *Client) Answer { return c.Get(ctx, key) }
	put := func(ctx context.Context, c *Client) Answer { return c.Put(ctx, key, []byte(body)) }
	meter := func(ctx context.Context, c *Client) Answer { return c.Maintenance(ctx) }
	for _, test := range []struct {
		name         string
		call         func(context.Context, *Client) Answer
		status       int
		header, body string
		want         record.Outcome
		n            int64
	}{
		{"right bytes", get, 200, "Driftwood-Hops: 3", body, record.OK, 3},
		{"wrong bytes", get, 200, "Driftwood-Hops: 3", "lectura", record.WrongBytes, 0},
		{"no bytes", get, 200, "", "", record.WrongBytes, 0},
		{"cut short", get, 200, "Content-Length: 7", "lec", record.Silence, 0},
		{"no hops", get, 200, "", body, record.Malformed, 0},
		{"not found", get, 404, "", `{"error": "no"}`, record.NotFound, 0},
		{"not found, and no words", get, 404, "", "", record.NotFound, 0},
		{"doubt", get, 503, "Retry-After: 1", `{"error": "later"}`, record.RetryLater, 0},
		{"doubt without a time", get, 503, "", `{"error": "later"}`, record.Malformed, 0},
		{"doubt without words", get, 503, "Retry-After: 1", `{}`, record.Malformed, 0},
		{"500", get, 500, "", `{"error": "oops"}`, record.Malformed, 0},
		{"three holders", put, 201, "", receipt(7, a+","+b+","+c), record.OK, 3},
		{"one holder twice", put, 200, "", receipt(7, a+","+b+","+a), record.OK, 2},
		{"another size", put, 201, "", receipt(8, a+","+b+","+c), record.Malformed, 0},
		{"404 for a put", put, 404, "", `{"error": "no"}`, record.Malformed, 0},
		{"meters", meter, 200, "", maintenanceMetric + `{way="in {x}"} 5` + "\n" + maintenanceMetric + " 1e1 99\n" + maintenanceMetric + "_not 1\n", record.OK, 15},
		{"no meter", meter, 200, "", "other 1\n", record.Malformed, 0},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if name, value, ok := strings.Cut(test.header, ": "); ok {
				w.Header().Set(name, value)
			}
			w.WriteHeader(test.status)
			io.WriteString(w, test.body)
		}))
		if got := test.call(t.Context(), New(server.Listener.Addr().String())); got.Outcome != test.want || got.N != test.n {
			t.Errorf("%s: got %+v, want %v with %d", test.name, got, test.want, test.n)
		}
		server.Close()
	}
}

func FuzzParseMetrics(f *testing.F) {
	f.Add("m{a=\"b\"} 1\nm 2")
	f.Fuzz(func(t *testing.T, text string) {
		for series := range parseMetrics([]byte(text)) {
			if series == "" || !strings.Contains("\n"+text, "\n"+series) {
				t.Errorf("no line begins with %q", series)
			}
		}
	})
}

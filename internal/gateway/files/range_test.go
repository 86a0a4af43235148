package files_test

import (
	"encoding/json"
	"testing"

	"driftwood/internal/gateway/files/filestest"
)

func TestARangeOfNoBytesIsNoPartialAnswerAndRefusalsAreJSON(t *testing.T) {
	g := filestest.Start(t)
	for _, c := range []struct {
		body, header, value string
		status              int
	}{
		{"text", "Range", "bytes=-2", 206}, {"text", "Range", "bytes=0-0", 206}, {"text", "Range", "bytes=-0", 416},
		{"text", "Range", "bytes=4-", 416}, {"text", "If-Match", `"another"`, 412}, {"", "Range", "bytes=-1", 200},
	} {
		got := g.Do("GET", "/files/"+g.Store.Add([]byte(c.body)).String(), "", c.header, c.value)
		var refusal struct{ Error string }
		if json.Unmarshal([]byte(got.Text), &refusal); got.StatusCode != c.status || (refusal.Error != "") != (c.status >= 400) {
			t.Errorf("%+v: got %d %s", c, got.StatusCode, got.Text)
		}
	}
}

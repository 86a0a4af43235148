package doctor

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
)

type scene struct {
	Patient
	now    time.Time
	status client.Status
	absent int // the status that an absent key gets
}

func TestEachTroubleShowsInItsOwnCheckAlone(t *testing.T) {
	expiry := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)
	type verdicts map[string]Verdict
	for name, c := range map[string]struct {
		harm func(*scene)
		want verdicts // those that are not Good
	}{
		"healthy":       {func(*scene) {}, nil},
		"no credential": {func(s *scene) { s.Credential += ".absent" }, verdicts{"credential": Bad}},
		"expired":       {func(s *scene) { s.now = expiry.Add(time.Hour) }, verdicts{"credential": Bad}},
		"expiring":      {func(s *scene) { s.now = expiry.Add(-time.Hour) }, verdicts{"credential": Notice}},
		"clock reset":   {func(s *scene) { s.now = time.Unix(0, 0) }, verdicts{"clock": Bad}},
		"clock off":     {func(s *scene) { s.status.Troubles, s.status.Warnings = []string{"clock"}, []string{"off"} }, verdicts{"clock": Bad}},
		"clock far ahead": {func(s *scene) {
			s.now, s.status = expiry.AddDate(1, 0, 0), client.Status{Troubles: []string{"clock"}, Warnings: []string{"ahead"}}
		}, verdicts{"clock": Bad, "credential": Unknown, "reachability": Unknown, "ring": Unknown, "quorum": Unknown}},
		"not a folder": {func(s *scene) { s.DataDir = s.Credential }, verdicts{"disk": Bad}},
		"newer format": {func(s *scene) {
			os.WriteFile(filepath.Join(s.DataDir, "format"), []byte("driftwood data format 99\n"), 0o600)
		}, verdicts{"disk": Bad}},
		"other network": {func(s *scene) { os.WriteFile(filepath.Join(s.DataDir, "network"), bytes.Repeat([]byte{1}, 64), 0o600) }, verdicts{"disk": Bad}},
		"guest":         {func(s *scene) { s.status.Guest = true }, verdicts{"reachability": Notice}},
		"alone":         {func(s *scene) { s.status.Successors = nil }, verdicts{"reachability": Unknown, "ring": Notice, "quorum": Unknown}},
		"not spread":    {func(s *scene) { s.status.Margin = 0 }, verdicts{"quorum": Notice}},
		"thin margin":   {func(s *scene) { s.status.Margin = 2 }, verdicts{"quorum": Notice}},
		"in doubt":      {func(s *scene) { s.absent = http.StatusServiceUnavailable }, verdicts{"quorum": Bad}},
		"not running":   {func(s *scene) { s.Node = client.New("127.0.0.1:1") }, verdicts{"node": Bad, "reachability": Unknown, "ring": Unknown, "quorum": Unknown}},
	} {
		s := &scene{now: expiry.AddDate(-1, 0, 0), absent: http.StatusNotFound, status: client.Status{Ready: true, Margin: 3, Successors: []client.Peer{{ID: "next"}}}}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				w.WriteHeader(s.absent)
				json.NewEncoder(w).Encode(client.Error{Message: "no"})
				return
			}
			json.NewEncoder(w).Encode(s.status)
		}))
		s.Patient = Patient{filepath.Join(t.TempDir(), "credential"), t.TempDir(), client.New(node.Listener.Addr().String())}
		keyfile.Save(s.Credential, member.NewIssuer().Issue(member.Terms{Campus: "north", Expires: member.ExpiryAt(expiry)}))
		c.harm(s)
		findings := Examine(t.Context(), s.Patient, s.now)
		node.Close()
		for _, f := range findings {
			if want, troubled := c.want[f.Check]; troubled && f.Verdict != want || !troubled && f.Verdict != Good || len(findings) != 7 {
				t.Errorf("%s: %+v", name, f)
			}
		}
	}
}

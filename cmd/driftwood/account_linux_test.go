package main

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

func TestOnlyTheNodesOwnAccountAndPageReadItsDisk(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can be a second user")
	}
	const owner, student = 0, 54321
	m := members{localtest.Start(t, 3), t}
	node := m.Grow(1, "--public", "127.0.0.1:0")[0]
	status, err := node.Client.Status(t.Context())
	token, tokenErr := api.LoadToken(node.DataDir())
	if err != nil || tokenErr != nil {
		t.Fatal(err, tokenErr)
	}
	// post returns the body and the status, which is 000 if the node hangs up.
	post := func(uid uint32, url string, headers ...string) string {
		args := []string{"-c", `curl -s --noproxy '*' -w ' %{http_code}' -d '{"path": "/"}' "$@"; true`, "-", url}
		for _, header := range headers {
			args = append(args, "-H", header)
		}
		return runAs(t, uid, "bash", args...)
	}
	ask, page, bearer := node.Client.URL("/v1/disk"), "Origin: http://"+node.API, "Authorization: Bearer "+token
	var disk struct{ URL string }
	if answer := post(owner, ask, page); json.NewDecoder(strings.NewReader(answer)).Decode(&disk) != nil || disk.URL == "" {
		t.Fatal(answer)
	}
	folders := disk.URL + "/folders"
	if answer := post(owner, folders, page); !strings.Contains(answer, `"/usr"`) {
		t.Fatal(answer)
	}
	neighbour := strings.Replace(node.API, "127.0.0.1", "127.0.0.2", 1) // where another login can listen
	for who, c := range map[string]struct {
		uid     uint32
		headers []string
	}{
		"another login":                {student, []string{page}},
		"another login with the token": {student, []string{page, bearer}},
		"a proxy":                      {owner, []string{page, "X-Forwarded-For: 127.0.0.1"}},
		"a proxy with the token":       {owner, []string{page, bearer, "Via: 1.1 proxy"}},
		"no page":                      {owner, []string{bearer}},
		"a sandboxed page":             {owner, []string{"Origin: null"}},
		"a course's own origin":        {owner, []string{"Origin: http://tides." + strings.Replace(node.API, "127.0.0.1", "localhost", 1)}},
		"a rebound name":               {owner, []string{"Origin: http://rebound.test", "Host: rebound.test", bearer}},
		"a neighbouring address":       {owner, []string{"Origin: http://" + neighbour, "Host: " + neighbour}},
	} {
		for _, url := range []string{ask, folders} {
			if answer := post(c.uid, url, c.headers...); !regexp.MustCompile(` (40[13]|000)$`).MatchString(answer) {
				t.Errorf("%s, at %s: %s", who, url, answer)
			}
		}
	}
	// A tunnel of the owner's can forge all the above. But it leads to one of these ports, which have no such calls.
	for _, base := range []string{node.Client.URL(""), status.PublicURL} {
		for _, path := range []string{"/folders", "/v1/disk/folders"} {
			if answer := post(owner, base+path, "Origin: "+base); strings.HasSuffix(answer, " 200") {
				t.Error(base, path, answer)
			}
		}
	}
	if answer := post(owner, status.PublicURL+"/v1/disk", fmt.Sprint("Origin: ", status.PublicURL)); !regexp.MustCompile(` 4\d\d$`).MatchString(answer) {
		t.Error("the public port:", answer)
	}
}

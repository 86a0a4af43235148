package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

// publishFiles publishes a course of these files, and returns its key.
func (m members) publishFiles(name string, files map[string]string) string {
	dir := m.TempDir()
	for file, text := range files {
		if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644); err != nil {
			m.Fatal(err)
		}
	}
	return m.expect(0, "", "publish", dir, "--name", name, "--api", m.Nodes()[0].API)
}

// runAs runs a program as another user, and returns all that it says.
func runAs(t *testing.T, uid uint32, program string, args ...string) string {
	command := exec.CommandContext(localtest.Context(t), program, args...)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v: %s", program, args, err, output)
	}
	return string(output)
}

func TestAnotherLoginMayOnlyRead(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can be a second user")
	}
	const student = 54321
	m := members{localtest.Start(t, 3), t}
	lab, course := m.Nodes()[0], m.publishFiles("algebra", map[string]string{"notes.txt": "week 1"})
	key, forged := m.Put(lab, []byte("a blob")).Key, client.KeyOf([]byte("forged"))
	token, err := api.LoadToken(lab.DataDir())
	if err != nil {
		t.Fatal(err)
	}
	founding, err := os.ReadFile(filepath.Join(m.AuthorityDir(), "orders", "found")) // a genuine order
	if err != nil {
		t.Fatal(err)
	}
	// send writes a request from the student's shell, in one piece, since the node may hang up once it has the header.
	// then is what that does with the socket afterwards.
	send := func(call, header, body, then string) string {
		request := fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s", call, len(body), header, body)
		var escaped strings.Builder
		for _, b := range []byte(request) {
			fmt.Fprintf(&escaped, `\x%02x`, b)
		}
		return runAs(t, student, "bash", "-c", `exec 3<>/dev/tcp/$0; printf "$1" | dd bs=64k iflag=fullblock status=none >&3; `+then, strings.Replace(lab.API, ":", "/", 1), escaped.String())
	}

	// The node looks at this only after the caller has hung up, when the kernel calls the socket root's.
	_ = lab.Process.Signal(syscall.SIGSTOP)
	send("POST /v1/drain", "", "", "")
	hungUp := fmt.Appendf(nil, ":%04X 05 ", netip.MustParseAddrPort(lab.API).Port()) // FIN_WAIT2, towards the node
	localtest.Eventually(t, func() error {
		if sockets, err := os.ReadFile("/proc/net/tcp"); !bytes.Contains(sockets, hungUp) {
			return errors.Join(err, errors.New("the student's socket is not yet closed"))
		}
		return nil
	})
	_ = lab.Process.Signal(syscall.SIGCONT)

	for _, c := range []struct {
		call, header, body string
		status             int
	}{
		{"GET /v1/blobs/" + key, "", "", 200},
		{"GET /files/algebra/notes.txt", "", "", 200},
		{"GET /v1/status", "", "", 200},
		{"PROPFIND /dav/algebra/@editions/", "Depth: 1\r\n", "", 207},
		{"POST /lfs/objects/batch", "", `{"operation": "download", "objects": []}`, 200},
		{"PUT /v1/blobs/" + forged, "", "forged", 403},
		{"POST /v1/blobs", "", "forged", 403},
		{"POST /v1/files", "", "forged", 403},
		{"PUT /lfs/objects/" + forged, "", "forged", 403},
		{"PUT /v1/courses/algebra", "", `{"key": "` + course + `"}`, 403},
		{"POST /v1/orders", "", string(founding), 403},
		{"POST /v1/drain", "", "", 403},
		{"POST /v1/blobs", "Authorization: Bearer " + token + "\r\n", "allowed", 201},
	} {
		if answer := send(c.call, c.header, c.body, "head -1 <&3"); !strings.HasPrefix(answer, fmt.Sprint("HTTP/1.1 ", c.status)) {
			t.Errorf("%s: %q, want %d", c.call, answer, c.status)
		}
	}
	if status, err := lab.Client.Status(t.Context()); err != nil || status.Draining {
		t.Errorf("the student has drained it: %+v, %v", status, err)
	}
	m.expect(exitNotFound, "", "get", forged, "--api", lab.API, "--retry", localtest.Patience.String())
}

// browse opens an address in Chromium, and returns the page that it ends on.
func browse(t *testing.T, address string) []byte {
	page, err := exec.CommandContext(localtest.Context(t), "chromium", "--headless", "--no-sandbox", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--disable-popup-blocking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
		"--virtual-time-budget=20000", "--dump-dom", address).Output()
	if err != nil {
		t.Fatal(err)
	}
	return page
}

// embedder lists those of some pictures that it could load.
const embedder = `<!doctype html><body><script>
Promise.all(%s.map(src => new Promise(done => Object.assign(new Image, {src, onload: () => done(src), onerror: () => done("refused")}))))
	.then(all => document.body.append("loaded: " + all.join(" ")))</script>`

func TestAnotherSiteCanLinkToACourseButNotEmbedOrTimeIt(t *testing.T) {
	t.Parallel()
	const picture = `<svg xmlns="http://www.w3.org/2000/svg" width="1" height="1"/>`
	m := members{localtest.Start(t, 3), t}
	node := "http://" + m.Nodes()[0].API
	m.publishFiles("physics", map[string]string{"a.svg": picture})
	m.publishFiles("algebra", map[string]string{"a.svg": picture, "index.html": fmt.Sprintf(embedder,
		`["a.svg", "/files/physics/a.svg", location.pathname.replace("algebra", "physics") + "a.svg"]`)})
	var consent struct{ Stamp string }
	answer, err := http.Get(node + "/v1/consent/algebra")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(json.NewDecoder(answer.Body).Decode(&consent), answer.Body.Close()); err != nil {
		t.Fatal(err)
	}
	// Each visit is by a reader who has allowed the course's scripts.
	start := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.SetCookie(w, &http.Cookie{Name: "driftwood-scripts", Value: consent.Stamp, SameSite: http.SameSiteLaxMode})
		http.Redirect(w, r, r.URL.RawQuery, http.StatusFound)
	}))
	defer start.Close()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{
			"/embed": fmt.Sprintf(embedder, fmt.Sprintf(`["%s/files/algebra/a.svg", "%[1]s/dav/algebra/a.svg", "%[1]s/files/algebra~0/a.svg"]`, node)),
			"/link":  `<!doctype html><script>location = "` + node + `/files/algebra"</script>`,
		}[r.URL.Path])
	}))
	defer site.Close()
	elsewhere := strings.Replace(site.URL, "127.0.0.1", "localhost", 1)

	for address, want := range map[string]string{
		node + "/files/algebra/": "loaded: a.svg refused refused",
		elsewhere + "/link":      "loaded: a.svg refused refused",
		elsewhere + "/embed":     "loaded: refused refused refused",
		site.URL + "/embed":      "loaded: refused refused refused", // another port of the same host
	} {
		if page := browse(t, start.URL+"/?"+address); !bytes.Contains(page, []byte(want)) {
			t.Errorf("%s lacks %q: %s", address, want, page)
		}
	}

	// What another site is told must not depend on what there is, or its timing would.
	for dest, want := range map[string]int{"document": 200, "iframe": 403, "video": 403, "empty": 403} {
		for _, path := range []string{"/files/algebra/a.svg", "/files/algebra/absent", "/files/absent/"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, node+path, nil)
			request.Header = http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {dest}}
			answer, err := http.DefaultTransport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
			if answer.StatusCode != want || want == 200 && answer.Header.Get("Cross-Origin-Opener-Policy") != "same-origin" {
				t.Errorf("%s as a %s: %s, %v", path, dest, answer.Status, answer.Header)
			}
		}
	}
}

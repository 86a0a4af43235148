package localnet_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// blackHole is an address at which nothing answers.
func blackHole(t *testing.T) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket.LocalAddr().String()
}

// startOutside runs a member of the network that is told of no other.
func startOutside(t *testing.T, members *localtest.Network, spec localnet.Spec) *localnet.Node {
	outside, err := localnet.Open(localtest.Context(t), string(members.Program), filepath.Dir(members.AuthorityDir()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(outside.Close)
	spec.Flags = append(spec.Flags, "--join", blackHole(t))
	laptop, err := outside.Add(localtest.Context(t), spec)
	if err != nil {
		t.Fatal(err)
	}
	return laptop
}

func mustRun(t *testing.T, members *localtest.Network, at *localnet.Node, args ...string) {
	t.Helper()
	if result := members.Program.Run(t, "", append(args, "--api", at.API)...); result.Code != 0 {
		t.Fatal(args, result)
	}
}

func read(t *testing.T, at *localnet.Node, path string) (*http.Response, []byte) {
	t.Helper()
	answer, err := http.Get(at.Client.URL(path))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body) // one that is cut short will not match
	return answer, body
}

// A node calls itself offline only six seconds after its first hello, so the bound shows which of the two waits it took.
func TestAFollowedCourseOpensBeforeItsNodeCanTellThatItIsOffline(t *testing.T) {
	t.Parallel()
	members, lecture := localtest.Start(t, 3), coursetest.Random(1, 5<<20)
	members.Put(members.Nodes()[0], []byte("the network takes puts"))
	mustRun(t, members, members.Nodes()[0], "publish", coursetest.Tree{"one.mp4": lecture}.Write(t), "--name", "optics")
	spec := localnet.Spec{Name: "laptop", Campus: "home", NoStore: true}
	laptop, err := members.Add(localtest.Context(t), spec)
	if err != nil {
		t.Fatal(err)
	}
	mustRun(t, members, laptop, "follow", "optics")
	for _, node := range members.Nodes() {
		members.Kill(node)
	}

	laptop = startOutside(t, members, spec)
	began := time.Now()
	answer, start := read(t, laptop, "/v1/files/optics/one.mp4")
	t.Log("the first answer took", time.Since(began))
	if took := time.Since(began); answer.StatusCode != http.StatusOK || took > 5*time.Second {
		t.Errorf("after %v: %s %s", took, answer.Status, start)
	}
	began = time.Now()
	if answer, body := read(t, laptop, "/files/optics/one.mp4"); !bytes.Equal(body, lecture) {
		t.Error(answer.Status, len(body))
	}
	t.Log("the lecture then took", time.Since(began))
}

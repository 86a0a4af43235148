package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// labs is a fleet of lab machines on several campuses, and one reader.
type labs struct {
	*localtest.Network
	t      *testing.T
	reader *localnet.Node
}

func startLabs(t *testing.T, count, campuses int) labs {
	l := labs{Network: localtest.Start(t, 0), t: t}
	for i := range count {
		l.add(localnet.Spec{Name: fmt.Sprint("lab-", i), Campus: fmt.Sprint("campus-", i%campuses), AlwaysOn: true})
	}
	l.reader = l.add(localnet.Spec{Name: "reader", Campus: "campus-0", NoStore: true})
	l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well && keepersIn(h) == int64(count) })
	return l
}

func keepersIn(h client.Health) (keepers int64) {
	for _, c := range h.Campuses {
		keepers += c.Keepers
	}
	return keepers
}

func (l labs) add(spec localnet.Spec) *localnet.Node {
	node, err := l.Add(localtest.Context(l.t), spec)
	if err != nil {
		l.t.Fatal(err)
	}
	return node
}

func (l labs) run(args ...string) localtest.Result {
	return l.Program.Run(l.t, "", append(args, "--api", l.reader.API)...)
}

func (l labs) awaitHealth(is func(client.Health) bool) {
	l.t.Helper()
	localtest.Eventually(l.t, func() error {
		result := l.run("health", "--json")
		if result.Stdout == "" || !is(decode[client.Health](l.t, result.Stdout)) {
			return fmt.Errorf("health says %+v", result)
		}
		if well := strings.HasPrefix(result.Stdout, `{"verdict":"ok"`); well && result.Code != 0 || !well && result.Code != exitFailed {
			l.t.Errorf("the exit code does not fit: %+v", result)
		}
		return nil
	})
}

// awaitHolders returns a blob's, once they are four.
func (l labs) awaitHolders(key string) (holders []*localnet.Node) {
	localtest.Eventually(l.t, func() error {
		holders = slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool {
			_, err := n.Client.GetLocal(l.t.Context(), key)
			return err != nil
		})
		if len(holders) < 4 {
			return fmt.Errorf("%d hold it", len(holders))
		}
		return nil
	})
	return holders
}

func (l labs) wipe(nodes []*localnet.Node) {
	for _, n := range nodes {
		l.Kill(n)
	}
	for _, n := range nodes {
		os.RemoveAll(n.DataDir())
		l.add(n.Spec)
	}
}

func finds(h client.Health, code string) bool {
	return slices.ContainsFunc(h.Findings, func(f client.Finding) bool { return f.Code == code })
}

func TestHealthTellsOfACampusThatIsDownAndOfALostBlob(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 12, 4)
	key := l.Put(l.reader, []byte("tides")).Key
	l.awaitHolders(key)
	l.awaitHealth(func(h client.Health) bool { return h.Blobs == client.BlobHealth{Total: 1, ThreeOrMore: 1} })

	campus := slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool { return n.Campus != "campus-3" })
	for _, n := range campus {
		l.Kill(n)
	}
	l.awaitHealth(func(h client.Health) bool {
		return finds(h, "campus-down") && len(h.Campuses) == 4 && h.Campuses[3].Name == "campus-3" && h.Campuses[3].Down == 3 && keepersIn(h) == 9
	})
	t.Log(l.run("health").Stdout)
	for _, n := range campus {
		l.add(n.Spec)
	}
	l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well && keepersIn(h) == 12 })

	l.wipe(l.awaitHolders(key))
	l.awaitHealth(func(h client.Health) bool { return h.Blobs == client.BlobHealth{Total: 1, Lost: 1} && finds(h, "lost") })
}

func TestMachinesThatWereDrainedOrWrittenOffAreNotMissed(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 9, 3)
	holders := l.awaitHolders(l.Put(l.reader, []byte("tides")).Key)
	succeed(t, l.Program, "", "drain", "--api", holders[0].API)
	l.Kill(holders[0])
	l.Destroy(holders[1])
	l.awaitHealth(func(h client.Health) bool {
		return keepersIn(h) == 7 && slices.ContainsFunc(h.Findings, func(f client.Finding) bool { return slices.Equal(f.Machines, []string{holders[1].ID}) })
	})
	if err := l.WriteOffDestroyed(localtest.Context(t), holders[2]); err != nil {
		t.Fatal(err)
	}
	l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well })
}

func TestTheMonitorsTokenReadsMetricsAndNothingElse(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, 1).Nodes()[0]
	token, _ := os.ReadFile(filepath.Join(node.DataDir(), api.MonitorTokenFile))
	for call, want := range map[string]string{
		"GET /metrics": "driftwood_ready", "GET /metrics/fleet": "driftwood_fleet_ok 0", "GET /v1/health": `"verdict":"failing"`,
		"POST /v1/drain": "needs its token", "GET /v1/orders": "needs its token", "GET /v1/blobs/" + client.KeyOf(nil): "needs its token",
	} {
		method, path, _ := strings.Cut(call, " ")
		request, _ := http.NewRequest(method, node.Client.URL(path), nil)
		request.Header = http.Header{"Authorization": {"Bearer " + strings.TrimSpace(string(token))}, "X-Forwarded-For": {"192.0.2.1"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(body), want) {
			t.Errorf("%s lacks %q: %s", call, want, body)
		}
	}
}

// The files that it cannot account for keep its drain from ending, long after it has handed its votes over.
func TestAWriteOffNamesALabThatDiedInItsDrain(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 6, 3)
	holders := l.awaitHolders(l.Put(l.reader, []byte("tides")).Key)
	leaver, desk := holders[0], holders[1]
	stray := filepath.Join(leaver.DataDir(), "store", blob.KeyOf([]byte("unreadable")).String()+".10")
	l.Kill(leaver) // so that it knows of the file before it drains
	unplanted := os.Symlink(stray, stray)
	leaver, err := l.Add(localtest.Context(t), leaver.Spec)
	if err != nil {
		t.Fatal(err)
	}
	l.awaitHealth(func(h client.Health) bool { return keepersIn(h) == 6 })
	if err := errors.Join(unplanted, leaver.Client.Drain(t.Context())); err != nil {
		t.Fatal(err)
	}
	l.awaitHealth(func(h client.Health) bool { return keepersIn(h) == 5 })
	l.Destroy(leaver)
	l.awaitHealth(func(h client.Health) bool {
		return slices.ContainsFunc(h.Findings, func(f client.Finding) bool { return slices.Equal(f.Machines, []string{leaver.ID}) })
	})
	if said := succeed(t, l.Program, "", "authority", "write-off", l.AuthorityDir(), "--they-are-gone", "--api", desk.API); !strings.HasPrefix(said, leaver.ID+"\nNode") {
		t.Fatal(said)
	}
	l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well })
}

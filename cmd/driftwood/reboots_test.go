package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func untouched(*localnet.Node) error { return nil }

// oneCampus is three lab machines that take puts and give 404s.
func oneCampus(t *testing.T) members {
	t.Parallel()
	m := members{localtest.Start(t, 0), t}
	for i := range 3 {
		if _, err := m.Add(localtest.Context(t), localnet.Spec{Name: fmt.Sprint("lab-", i), Campus: "north", AlwaysOn: true}); err != nil {
			t.Fatal(err)
		}
	}
	m.Grow(0) // waits for the ring
	m.awaitWell()
	return m
}

func (m members) page(n *localnet.Node, path string) string {
	m.Helper()
	response, err := http.Get(n.Client.URL(path))
	if err != nil {
		m.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func (m members) awaitPage(path, pattern string) {
	m.Helper()
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		if text := m.page(n, path); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s lacks %s: %s", path, pattern, text)
		}
		return nil
	})
}

func (m members) awaitWell() {
	m.Helper()
	m.Put(m.Nodes()[0], []byte(rand.Text()))
	m.awaitAbsent(client.ErrNotFound)
	m.awaitPage("/readyz?voting", `"ready"`)
}

// awaitCallForAVouch fails at once on a put that is taken, or a 404 for the key.
func (m members) awaitCallForAVouch(key string) {
	m.Helper()
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		_, putErr := n.Client.Put(m.Context(), []byte(rand.Text()))
		_, getErr := n.Client.Get(m.Context(), key)
		if !errors.Is(putErr, client.ErrRetryLater) || !errors.Is(getErr, client.ErrRetryLater) {
			m.Fatalf("with no vouch, a put ends in %v and a get in %v", putErr, getErr)
		}
		if !strings.Contains(putErr.Error(), "authority vouch") || !errors.Is(getErr, client.ErrGapAfterReboots) {
			return errors.Join(putErr, getErr)
		}
		return nil
	})
}

func (m members) vouch(code int, says string, flags ...string) {
	m.Helper()
	m.expect(code, says, append([]string{"authority", "vouch", m.AuthorityDir(), "--api", m.Nodes()[0].API}, flags...)...)
}

func TestARestartOfEveryProcessNeedsNoOperator(t *testing.T) {
	m := oneCampus(t)
	m.restartAll(untouched)
	m.awaitPage("/v1/status", `"start": ?"restart"`)
	m.awaitWell()
}

func TestOneVouchBringsPutsAnd404sBackAfterARebootOfAll(t *testing.T) {
	m := oneCampus(t)
	m.rebootAll(untouched)
	m.awaitCallForAVouch(absentKey)
	m.restartAll(untouched) // which is no vouch
	m.awaitCallForAVouch(absentKey)

	desk := m.Nodes()[0]
	m.awaitPage("/readyz?voting", "authority vouch")
	m.awaitPage("/metrics", "driftwood_partitions_awaiting_vouch [1-9]")
	m.expect(exitFailed, "authority vouch", "doctor", "--credential", desk.CredentialFile(), "--data", desk.DataDir(), "--api", desk.API)
	m.expect(exitRetryLater, "authority vouch", "get", absentKey, "--api", desk.API, "--retry", "1h")

	m.vouch(exitUsage, "no-disk-was-restored")
	m.vouch(0, "vouches", "--no-disk-was-restored")
	m.restartAll(untouched) // which undoes none
	m.awaitWell()
}

func TestAStandingVouchCoversRebootsUntilItIsWithdrawn(t *testing.T) {
	m := oneCampus(t)
	m.vouch(exitUsage, "no-disk-was-restored", "--standing")
	m.vouch(exitUsage, "withdraw", "--standing", "--withdraw")
	m.vouch(0, "until it is withdrawn", "--no-disk-was-restored", "--standing")
	m.rebootAll(untouched)
	m.awaitWell()

	m.vouch(0, "withdraws", "--withdraw")
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		if status, err := n.Client.Status(t.Context()); err != nil || len(status.StandingVouches) > 0 {
			return fmt.Errorf("in force are %v (%v)", status.StandingVouches, err)
		}
		return nil
	})
	m.rebootAll(untouched)
	m.awaitCallForAVouch(absentKey)
}

// restoreAll puts only the data folders back, under machines that stay up. That loses one blob.
func (m members) restoreAll() (later string, ids []string) {
	m.restartAll(func(n *localnet.Node) error { return os.CopyFS(n.DataDir()+".image", os.DirFS(n.DataDir())) })
	later = m.Put(m.Nodes()[0], []byte("put after the backup")).Key
	return later, m.restartAll(func(n *localnet.Node) error {
		return errors.Join(os.RemoveAll(n.DataDir()), os.Rename(n.DataDir()+".image", n.DataDir()))
	})
}

func (m members) expectLostInAGap(later string) {
	m.Helper()
	m.Put(m.Nodes()[0], []byte("put after the vouch"))
	m.awaitAbsent(client.ErrGapAfterWriteOff)
	if _, err := m.Nodes()[0].Client.Get(m.Context(), later); !errors.Is(err, client.ErrRetryLater) {
		m.Errorf("the blob that the restore has lost gets %v", err)
	}
}

func TestARestoreIsNeverTakenForARestart(t *testing.T) {
	m := oneCampus(t)
	later, ids := m.restoreAll()
	m.awaitPage("/v1/status", `"start": ?"reboot"`)
	m.awaitCallForAVouch(later)

	m.expect(0, "these 3", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", m.Nodes()[0].API}, ids...)...)
	m.Put(m.Nodes()[0], []byte("put after the write-off"))
	m.rebootAll(untouched)
	m.vouch(0, "vouches", "--no-disk-was-restored") // for that power cut alone
	m.expectLostInAGap(later)
}

// The node that took the write-off has died before it passed it on.
func TestAVouchDoesNotOvertakeAWriteOff(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"once": nil, "standing": {"--standing"}} {
		t.Run(name, func(t *testing.T) {
			m := oneCampus(t)
			later, ids := m.restoreAll()
			doomed := httptest.NewServer(&clerk{})
			m.expect(0, "these 3", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", doomed.URL}, ids...)...)
			doomed.Close()
			m.vouch(0, "vouches", append(flags, "--no-disk-was-restored")...)
			m.everywhere(m.Nodes(), func(n *localnet.Node) error { // a vouch that covered them would bring 404s
				if _, err := n.Client.Get(m.Context(), later); !strings.Contains(fmt.Sprint(err), "authority write-off") {
					return fmt.Errorf("the blob that the restore has lost gets %v", err)
				}
				return nil
			})
			// Nobody has answered its roll call, so puts wait until it is given again.
			m.expect(0, "these 3", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", m.Nodes()[0].API}, ids...)...)
			m.expectLostInAGap(later)
		})
	}
}

// No node has ever heard of the two, as after a restore.
func TestAWriteOffFirstListsWhoIsOutOfReach(t *testing.T) {
	m := oneCampus(t)
	for _, campus := range []string{"north", "south"} {
		m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", campus, "--out", t.TempDir()+"/credential")
	}
	desk := m.Nodes()[0]
	writeOff := []string{"authority", "write-off", m.AuthorityDir(), "--api", desk.API, m.Nodes()[1].ID}
	m.expect(exitUsage, "campus north: 1 of its 4", writeOff...)
	if status, err := desk.Client.Status(t.Context()); err != nil || !status.LastWriteOff.IsZero() {
		t.Errorf("it has signed without --they-are-gone (%v)", err)
	}
	m.expect(0, "campus south: no machine answered as a keeper, of 1", append(writeOff, "--they-are-gone")...)
}

// A keeper knows only those that share a list with it. Here none has heard of the lab in the south.
func TestAVouchBehindACutNamesFarKeepersToo(t *testing.T) {
	m := oneCampus(t)
	m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", "south", "--out", t.TempDir()+"/credential")
	m.Kill(m.Nodes()[2])
	m.vouch(0, "campus south: no machine answered as a keeper, of 1", "--no-disk-was-restored")
}

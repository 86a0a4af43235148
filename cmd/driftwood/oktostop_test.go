package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func TestOkToStopRefusesABlobsLastHolders(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 16, 4)
	holders := l.awaitHolders(l.Put(l.reader, []byte("tides")).Key)
	args := []string{"ok-to-stop", "--for-good", "--retry=0"}
	for _, n := range holders[1:] {
		args = append(args, n.ID)
	}
	l.await(exitRefused, []string{"no copy on any other"}, append(args, holders[0].ID)...)
	l.await(exitRefused, []string{"still take copies"}, args...)
	l.await(0, []string{"It is safe", "down to one"}, slices.Delete(slices.Clone(args), 1, 2)...)
	succeed(t, l.Program, "", "drain", "--api", holders[1].API)
	l.await(0, []string{"It is safe", "That lasts"}, args...)
	l.await(exitRetryLater, []string{"can be found"}, "ok-to-stop", "--campus=nowhere", "--retry=0")
	l.await(exitUsage, []string{"not a node id"}, "ok-to-stop", "lab-1")

	l.Kill(holders[0])
	l.await(exitRetryLater, []string{"do not answer"}, "ok-to-stop", "--retry=0", holders[0].ID)
}

func TestARebootInTheWavesNeedsNoVouch(t *testing.T) {
	for name, campuses := range map[string]int{"one campus": 1, "three campuses": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLabs(t, 6, campuses)
			l.awaitHolders(l.Put(l.reader, []byte("tides")).Key)
			for _, n := range l.Nodes() {
				l.await(0, []string{"It is safe"}, "ok-to-stop", n.ID)
			}
			waves, rebooted := strings.Fields(l.run("ok-to-stop", "--waves", "--retry=1m").Stdout), 0
			for _, wave := range waves {
				l.await(0, []string{"It is safe"}, "ok-to-stop", wave)
				machines := slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool {
					return !n.AlwaysOn || wave != "--campus="+n.Campus && !strings.Contains(wave, n.ID)
				})
				for _, n := range machines {
					l.PowerOff(n)
				}
				for _, n := range machines {
					l.add(n.Spec)
					rebooted++
				}
			}
			if rebooted != 6 {
				t.Fatalf("the waves %q have %d machines", waves, rebooted)
			}
			t.Log(waves)
			l.await(exitNotFound, []string{"no such blob"}, "get", client.KeyOf([]byte("absent")))
			l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well })
		})
	}
}

func TestThePlanDoesNotCountMachinesThatAreJustBackAsGone(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 12, 4)
	for campus := range 4 {
		l.await(0, []string{"It is safe"}, "ok-to-stop", fmt.Sprint("--campus=campus-", campus))
	}
	l.wipe(l.onCampus("campus-3"))
	localtest.Eventually(t, func() error {
		keepers, err := l.reader.Client.Keepers(t.Context())
		if len(keepers) < 12 {
			return fmt.Errorf("%d keepers: %v", len(keepers), err)
		}
		return nil
	})
	if plan := l.run("ok-to-stop", "--waves", "--retry=1m"); len(strings.Fields(plan.Stdout)) != 4 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestOkToStopSaysWhenPutsWillWait(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 3, 3)
	l.await(0, []string{"It is safe", "Puts will be refused"}, "ok-to-stop", "--campus=campus-1\r")
	l.await(exitRetryLater, []string{"there are campus-0, campus-1, campus-2"}, "ok-to-stop", "--campus=Campus-1", "--retry=0")
}

func TestAPlanTellsOfTheLabsThatItLeavesOutAndOfAFullDisk(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 6, 3)
	l.Kill(l.onCampus("campus-2")[0])
	l.await(0, []string{"leaves out", "(1 in all)"}, "ok-to-stop", "--waves", "--retry=0")

	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	plan := exec.Command(string(l.Program), "ok-to-stop", "--waves", "--retry=0", "--api", l.reader.API)
	if plan.Stdout = full; plan.Run() == nil {
		t.Error("the plan is lost, and the command succeeds")
	}
}

func TestNoDiskMayBeWipedWithALastCopyThatWasJustPutThere(t *testing.T) {
	t.Parallel()
	l, body := startLabs(t, 5, 5), []byte("tides")
	lab := l.onCampus("campus-4")[0]
	l.await(0, []string{"It is safe"}, "ok-to-stop", "--for-good", lab.ID)
	os.WriteFile(filepath.Join(lab.DataDir(), "store", client.KeyOf(body)+".5"), body, 0o600)
	l.await(0, []string{"It is safe"}, "ok-to-stop", "--for-good", "--retry=0", lab.ID)
	holds := func(n *localnet.Node) bool {
		_, err := n.Client.GetLocal(t.Context(), client.KeyOf(body))
		return err == nil && n != lab
	}
	if !slices.ContainsFunc(l.Nodes(), holds) {
		t.Error("no other machine has it")
	}
}

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func TestOpenHoursMakeALabMachine(t *testing.T) {
	if s, err := parseNode(t, `open-hours = "Mon-Fri 08:00-20:00, Sat 10:00-16:00 Europe/Berlin"`); err != nil || !s.isLab() {
		t.Errorf("it is a lab machine: %t, %v", s.isLab(), err)
	}
	if _, err := parseNode(t, `open-hours = "9-5"`); err == nil || !strings.Contains(err.Error(), "24-hour clock") {
		t.Errorf("9-5: %v", err)
	}
}

func TestLabsThatAreToldTheirHoursCloseAndOpenWithNoOperator(t *testing.T) {
	m := oneCampus(t)
	nightly := make([]*localnet.Node, 6)
	openFor := func(d time.Duration, night string) {
		now := time.Now().UTC()
		hours := now.Add(-time.Hour).Format("15:04-") + now.Add(d).Format("15:04 UTC")
		for i := range nightly {
			var err error
			nightly[i], err = m.Add(localtest.Context(t), localnet.Spec{Name: fmt.Sprint("nightly-", i), Campus: "south", Flags: []string{"--open-hours", hours}})
			if err != nil {
				t.Fatal(err)
			}
		}
		m.everywhere(nightly, func(n *localnet.Node) error {
			if status, err := n.Client.Status(t.Context()); err != nil || status.Night != night || !status.Voting {
				return fmt.Errorf("it is %q, and voting: %t (%v)", status.Night, status.Voting, err)
			}
			return nil
		})
	}
	openFor(time.Hour, "keeping")
	key := m.Put(nightly[0], []byte("put by day")).Key
	for _, n := range nightly {
		m.Kill(n)
	}
	openFor(10*time.Minute, "handed-over")
	for _, n := range nightly {
		m.PowerOff(n)
	}
	m.awaitWell()
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		_, err := n.Client.Get(t.Context(), key)
		return err
	})
	openFor(time.Hour, "keeping")
	m.awaitWell()
}

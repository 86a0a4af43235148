package main

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// Twice every disk is emptied, so that nothing in the network tells of the editions before.
func TestInAGapNoTitleIsClaimedAndEditionNumbersStillRise(t *testing.T) {
	t.Parallel()
	m := members{localtest.Start(t, 3), t}
	lecturer := m.Nodes()[0].ID
	publish := func(name, text string) (edition client.Edition) {
		for _, node := range m.Nodes() {
			if node.ID != lecturer {
				continue
			}
			key := m.Put(node, []byte(text)).Key
			localtest.Eventually(t, func() (err error) {
				edition, err = node.Client.SetCourse(t.Context(), name, key)
				return err
			})
		}
		return edition
	}
	last := publish("algebra", "first")
	for _, text := range []string{"second", "third"} {
		ids := m.rebootAll(func(n *localnet.Node) error { return os.RemoveAll(n.DataDir()) })
		desk := m.Nodes()[0]
		localtest.Eventually(t, func() error { // until all are keepers
			if roll, err := desk.Client.CallRoll(t.Context(), 0); len(roll.Running) < len(ids) {
				return fmt.Errorf("the roll is %v (%v)", roll, err)
			}
			return nil
		})
		m.expect(0, "these 3", append([]string{"authority", "write-off", m.AuthorityDir(), "--they-are-gone", "--api", desk.API}, ids...)...)
		edition := publish("algebra@"+lecturer, text)
		if edition.Number <= last.Number {
			t.Fatalf("edition %d follows %d", edition.Number, last.Number)
		}
		last = edition
	}

	m.awaitAbsent(client.ErrGapAfterWriteOff)
	for _, node := range m.Nodes() {
		edition, err := client.Retry(t.Context(), localtest.Patience, func() (client.Edition, error) { return node.Client.SetCourse(t.Context(), "algebra", last.Key) })
		if err != nil || !edition.FullNameOnly {
			t.Errorf("a claim by %s: %+v, %v", node.Name, edition, err)
		}
		opened, err := client.Retry(t.Context(), localtest.Patience, func() (client.Edition, error) { return node.Client.Course(t.Context(), "algebra") })
		if !errors.Is(err, client.ErrGap) {
			t.Errorf("at %s the title opens %+v, %v", node.Name, opened, err)
		}
		if node.Client.PostNote(t.Context(), "claim/course/algebra", 0, nil) == nil {
			t.Errorf("%s has posted a claim", node.Name)
		}
	}
}

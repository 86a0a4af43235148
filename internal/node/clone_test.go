package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// troubled reports whether a node's status and its metrics both show a trouble.
func troubled(n *Node, code string) bool {
	var metrics strings.Builder
	n.WriteMetrics(&metrics)
	return slices.Contains(n.Status().Troubles, code) && strings.Contains(metrics.String(), fmt.Sprintf("driftwood_trouble{code=%q} 1", code))
}

func TestACloneIsReportedServesItsUserAndInheritsThePlace(t *testing.T) {
	f := newFleet(t).grow(6)
	original, config := f.nodes[2], f.config()
	config.Credential = original.config.Credential
	clone := f.start(config)
	f.eventually(func() error {
		if !troubled(clone, "cloned") || !troubled(original, "cloned") || !clone.Status().Guest {
			return fmt.Errorf("the original says %+v, and the clone %+v", original.Status(), clone.Status())
		}
		return nil
	})
	if advice := fmt.Sprint(original.Status().Warnings); strings.Contains(advice, "folder") || !strings.Contains(advice, "leave this machine as it is") {
		t.Errorf("the machine with the copies is told: %s", advice)
	}
	theirs, its := randomBlob(100_000), randomBlob(100_000)
	f.put(f.nodes[0], theirs)
	f.get(clone, theirs)
	f.put(clone, its)
	f.get(f.nodes[0], its)
	if original.Status().Guest {
		t.Error("the original has lost its place")
	}

	f.cutPower(original)
	f.eventually(func() error {
		if status := clone.Status(); status.Guest || len(status.Troubles) > 0 {
			return fmt.Errorf("the clone says %+v", status)
		}
		return f.checkRing()
	})
}

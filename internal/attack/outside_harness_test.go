//lint:file-ignore U1000 The tests that use these helpers come in the next commits.

package attack

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/wire"
)

var onlyPublisher = member.Terms{Campus: "elsewhere", MayPublish: true}

// writeOf is a publisher's request that a record be synced.
func writeOf(record keyindex.Record, relay bool) rpc.Raw {
	var w wire.Writer
	keyindex.Records{record}.Write(&w)
	w.Flags(relay)
	return rpc.Raw(w)
}

// passesWithin reports how a check stands once it passes, or after a time.
func passesWithin(limit time.Duration, check func() error) error {
	for end := time.Now().Add(limit); ; time.Sleep(250 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(end) {
			return err
		}
	}
}

// holdersOf lists the running nodes that have a durable copy.
func (n *network) holdersOf(key string) []*localnet.Node {
	return slices.DeleteFunc(n.Nodes(), func(node *localnet.Node) bool {
		_, err := node.Client.GetLocal(n.t.Context(), key)
		return err != nil
	})
}

// download gets a path from a node, and reports why it is not these bytes.
func (n *network) download(node *localnet.Node, path string, want []byte) error {
	response, err := node.Client.Do(localtest.Context(n.t), "GET", path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(got, want) {
		n.t.Fatalf("%s has other bytes", path)
	}
	return err
}

// putAtFour stores a body, and waits until its holders, four or by chance more, know each other.
func (n *network) putAtFour(body []byte) (key string, holders, others []*localnet.Node) {
	key = n.Put(n.keepers[0], body).Key
	eventually(n.t, "four copies", func() bool { return len(n.holdersOf(key)) >= 4 })
	time.Sleep(5 * time.Second)
	holders = n.holdersOf(key)
	n.t.Log(len(holders), "holders")
	return key, holders, slices.DeleteFunc(slices.Clone(n.keepers), func(node *localnet.Node) bool { return slices.Contains(holders, node) })
}

// expectRepair waits for a blob that has just been left with two copies to have three again. Undisturbed, that takes under 10 s.
func (n *network) expectRepair(key string, limit time.Duration) {
	n.t.Helper()
	began := time.Now()
	if err := passesWithin(limit, func() error {
		if copies := len(n.holdersOf(key)); copies < 3 {
			return fmt.Errorf("the blob still has %d copies", copies)
		}
		return nil
	}); err != nil {
		n.t.Fatalf("%v after all but two copies were lost, %v", limit, err)
	}
	n.t.Log("repaired in", time.Since(began))
}

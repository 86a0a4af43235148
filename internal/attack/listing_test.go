package attack

import (
	"bytes"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// The attacker may store, but has never been a keeper of anything.
func TestAMemberThatKeepsNothingCannotListKeys(t *testing.T) {
	n := start(t, 3)
	exam, attacker, witness := []byte("an exam whose key nobody has been given"), n.addCaller(storer), n.addCaller(reader)
	key := blob.KeyOf(exam)
	n.Put(n.keepers[0], exam)
	everything := wire.Writer(make([]byte, len(key)))
	everything.U64(1<<64 - 1)
	everything.Raw([]byte{0, 0}) // keys alone, and it has none
	for _, keeper := range n.keepers {
		eventually(t, "the keeper has the record", func() bool { return len(witness.read(keeper, key).records) > 0 })
		if bytes.Contains(attacker.insist(keeper, rpc.List, rpc.Raw(everything)).Rest(), key[4:]) {
			t.Error("the attacker lists a key that nobody gave it")
		}
	}
}

package attack

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/wire"
)

// reopen asks for the first chunk on a new stream, which ends the last one.
func (t *ticket) reopen() []byte {
	t.pulls++
	head := wire.Writer{firstBodyKind}
	head.U32(t.pulls) // the stream
	head.U32(1)
	nonce := append(slices.Clone(head), 0, 0, 0)
	head.Raw(t.name)
	w := wire.Writer{0, 0, 0, 0, 0, 0, 1} // no flags, no report, ask 0, one run
	w.U16(0)
	w.U16(1)
	return t.aead.Seal(head, nonce, w, nil)
}

// finish ends that stream.
func (t *ticket) finish() []byte {
	head := wire.Writer{firstBodyKind}
	head.U32(t.pulls)
	head.U32(2)
	nonce := append(slices.Clone(head), 0, 0, 0)
	head.Raw(t.name)
	var w wire.Writer
	w.Flags(false, true)
	return t.aead.Seal(head, nonce, append(w, 0, 0, 0, 0, 0, 0), nil)
}

func bytesRead(t *testing.T, node *localnet.Node) int {
	counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.Process.Pid))
	if err != nil {
		t.Skip("this kernel does not count a process's reads")
	}
	return must(strconv.Atoi(strings.Fields(string(counts))[1]))
}

func TestAReaderCannotHaveAHolderHashWithoutEnd(t *testing.T) {
	const blobs, size, rounds = 8, 4 << 20, 150
	n := start(t, 3)
	victim, attacker := n.keepers[0], n.addRogue(reader)
	holder := contactOf(victim)
	var tickets []*ticket
	for i := range blobs {
		body := fmt.Append(make([]byte, size), i)
		n.Put(victim, body)
		tickets = append(tickets, attacker.ticket(holder, blob.KeyOf(body)))
	}
	began, before := time.Now(), bytesRead(t, victim)
	for range rounds {
		attacker.do(func() {
			for _, ticket := range tickets {
				attacker.write(holder.Addr, ticket.reopen())
				attacker.write(holder.Addr, ticket.finish())
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	// The allowance that journal/decisions/defences.md gives, and the uploads that may be under way when it runs out.
	read, allowed := bytesRead(t, victim)-before, 256<<20+int(time.Since(began).Seconds()*(64<<20))+128*size
	if t.Logf("the holder read %d MB", read>>20); read > allowed || read < blobs*size {
		t.Errorf("it was to read between %d and %d", blobs*size>>20, allowed>>20)
	}
	key := n.Put(victim, []byte("for others")).Key
	if _, err := n.addLaptop().Client.Get(localtest.Context(t), key); err != nil {
		t.Error(err)
	}
}

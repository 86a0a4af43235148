package node_test

import (
	"crypto/rand"
	"errors"
	"flag"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

var upgradeFrom = flag.String("from", "", "for BenchmarkRollingUpgrade: the older program, by its absolute path")

// BenchmarkRollingUpgrade replaces 30 processes of an older program with this one's, one by one and
// without warning, under 50 gets and 2 puts a second.
//
//	go test -run - -bench RollingUpgrade -benchtime 1x -v ./internal/node -from /path/to/old/driftwood
func BenchmarkRollingUpgrade(b *testing.B) {
	if *upgradeFrom == "" {
		b.Skip("needs -from")
	}
	u := &upgrade{B: b, Network: localtest.Start(b, 0)}
	program := string(u.Program)
	u.must(errors.Join(os.Rename(program, program+".new"), os.Symlink(*upgradeFrom, program)))
	u.serving = u.Grow(30, "--always-on", "--cache-size=0")
	for _, node := range u.serving {
		u.keys = append(u.keys, u.Put(node, freshBlob()).Key)
	}
	u.must(os.Rename(program+".new", program))

	stop := make(chan struct{})
	u.requests.Go(func() { u.load(stop) })
	for _, node := range u.Nodes() {
		u.replace(node)
		time.Sleep(2 * time.Second)
	}
	close(stop)
	u.requests.Wait()

	b.Logf("%d of %d gets within 2 s; %d of %d puts acknowledged", u.inTime.Load(), u.gets.Load(), len(u.keys)-30, u.puts.Load())
	ctx := localtest.Context(b)
	for i, key := range u.keys {
		_, err := client.Retry(ctx, localtest.Patience, func() (client.Blob, error) { return u.serving[i%30].Client.Get(ctx, key) })
		u.must(err)
	}
	b.Logf("all %d acknowledged blobs can be read", len(u.keys))
}

type upgrade struct {
	*testing.B
	*localtest.Network
	requests           sync.WaitGroup
	gets, inTime, puts atomic.Int64

	mu      sync.Mutex
	serving []*localnet.Node
	keys    []string
}

func (u *upgrade) must(err error) {
	if u.Helper(); err != nil {
		u.Fatal(err)
	}
}

func (u *upgrade) replace(old *localnet.Node) {
	u.mu.Lock()
	u.serving = slices.DeleteFunc(u.serving, func(n *localnet.Node) bool { return n == old })
	u.mu.Unlock()
	u.Kill(old)
	node, err := u.Add(localtest.Context(u), old.Spec)
	u.must(err)
	localtest.Eventually(u, func() error { return node.Client.Ready(u.Context()) })
	u.mu.Lock()
	defer u.mu.Unlock()
	u.serving = append(u.serving, node)
}

func (u *upgrade) load(stop <-chan struct{}) {
	for tick, i := time.Tick(20*time.Millisecond), 0; ; i++ {
		select {
		case <-stop:
			return
		case due := <-tick:
			u.mu.Lock()
			node, key := u.serving[mathrand.N(len(u.serving))], u.keys[mathrand.N(len(u.keys))]
			u.mu.Unlock()
			if u.requests.Go(func() { u.get(node, key, due) }); i%25 == 0 {
				u.requests.Go(func() { u.put(node) })
			}
		}
	}
}

// get leaves out a request whose own node was killed under it before it was late.
func (u *upgrade) get(node *localnet.Node, key string, due time.Time) {
	_, err := node.Client.Get(u.Context(), key)
	timely := time.Since(due) <= 2*time.Second
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrWrongHash) {
		u.Error("a wrong answer:", err)
	}
	u.mu.Lock()
	killed := !slices.Contains(u.serving, node)
	u.mu.Unlock()
	if err != nil && killed && timely {
		return
	}
	if u.gets.Add(1); err == nil && timely {
		u.inTime.Add(1)
	}
}

func (u *upgrade) put(node *localnet.Node) {
	u.puts.Add(1)
	receipt, err := node.Client.Put(u.Context(), freshBlob())
	if err != nil {
		u.Log("a put was refused:", err)
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.keys = append(u.keys, receipt.Key)
}

func freshBlob() []byte {
	data := make([]byte, 2_000_000)
	rand.Read(data)
	return data
}

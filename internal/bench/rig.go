package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
)

// patience is for a network to form, and for a node to stop saying "retry later".
const patience = 2 * time.Minute

// A rig is one program's network, for one section.
type rig struct {
	Config
	program string
	table   *Table
	scratch string
	network *localnet.Network
	keepers []*localnet.Node
	laptops int
}

func (r *rig) play(ctx context.Context, s section) (err error) {
	if r.scratch, err = os.MkdirTemp(r.Dir, "driftwood-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.scratch)
	if r.network, err = localnet.Open(ctx, r.program, r.scratch); err != nil {
		return err
	}
	defer r.network.Close()
	if err := r.startKeepers(ctx); err != nil {
		return err
	}
	return s.run(ctx, r)
}

func (r *rig) report(row string, figure float64) { r.table.add(cell{row, r.program}, figure) }

// startKeepers returns once each can prove a key absent, and the first lists have had time to be replaced.
func (r *rig) startKeepers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i := range r.Keepers {
		keeper, err := r.network.Add(ctx, localnet.Spec{Name: fmt.Sprint("keeper", i), Campus: fmt.Sprint("campus", i%3), AlwaysOn: true})
		if err != nil {
			return err
		}
		r.keepers = append(r.keepers, keeper)
	}
	if err := r.network.AwaitRing(ctx); err != nil {
		return err
	}
	pause(ctx, 5*time.Second)
	return localnet.Poll(ctx, func() error {
		for _, keeper := range r.keepers {
			if _, err := keeper.Client.Get(ctx, newBlob(16).key); !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("%s cannot prove a key absent: %v", keeper.Name, err)
			}
		}
		return nil
	})
}

// laptop starts a node that keeps no durable copy, and returns the moment that it is ready.
func (r *rig) laptop(ctx context.Context, flags ...string) (*localnet.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.laptops++
	node, err := r.network.Add(ctx, localnet.Spec{Name: fmt.Sprint("laptop", r.laptops), Campus: "campus0", NoStore: true, Flags: flags})
	for err == nil && node.Client.Ready(ctx) != nil {
		pause(ctx, 5*time.Millisecond)
		err = ctx.Err()
	}
	return node, err
}

// awaitCalm waits for the keepers to end the work that follows puts, such as fourth copies.
func (r *rig) awaitCalm(ctx context.Context) {
	const step, busyShare = 2 * time.Second, 50
	for range patience / step {
		before := usageOf(r.keepers...)
		pause(ctx, step)
		if usageOf(r.keepers...).since(before).cpu < step*time.Duration(r.Keepers)/busyShare {
			return
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// usage is what Linux has counted for some processes.
type usage struct {
	cpu     time.Duration
	wakeUps int64
}

func usageOf(nodes ...*localnet.Node) (sum usage) {
	for _, node := range nodes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", node.Process.Pid)) // the pattern is valid
		for _, thread := range threads {
			sum.cpu += time.Duration(numberAfter("", thread+"/schedstat"))
			sum.wakeUps += numberAfter("\nvoluntary_ctxt_switches:", thread+"/status")
		}
	}
	return sum
}

func (u usage) since(before usage) usage {
	return usage{u.cpu - before.cpu, u.wakeUps - before.wakeUps}
}

func ownMemoryMB(node *localnet.Node) float64 {
	return float64(numberAfter("RssAnon:", fmt.Sprintf("/proc/%d/status", node.Process.Pid))) / 1024
}

// numberAfter is zero for a thread that has ended.
func numberAfter(label, file string) (number int64) {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &number)
	return number
}

package node

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/internal/peer"
)

// waitingIn counts the goroutines that wait for a mutex, somewhere below a function.
func waitingIn(function string) (count int) {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, function) {
			count++
		}
	}
	return count
}

func TestADatagramWaitsBehindNoCrowdOfClients(t *testing.T) {
	const crowd = 200
	var l loop
	var all sync.WaitGroup
	var clients, ahead int
	serve := func(peer.Time) {
		defer all.Done()
		clients++
		time.Sleep(time.Millisecond) // from then on a mutex goes by turns, as it does in an overload
	}
	l.enter(func(peer.Time) {
		for range crowd {
			all.Add(1)
			go l.post(serve)
		}
		for len(l.line.front(crowd)) < crowd || waitingIn(t.Name()) < 1 {
			runtime.Gosched()
		}
		all.Go(func() { l.enter(func(peer.Time) { ahead = clients }) })
		for waitingIn(t.Name()) < 2 {
			runtime.Gosched()
		}
	})
	all.Wait()
	if ahead > crowd/2 {
		t.Errorf("%d of %d clients went first", ahead, crowd)
	}
}

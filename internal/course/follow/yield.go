package follow

import (
	"context"
	"sync"
	"time"
)

// What a client waits for goes first. Meanwhile the followed courses' gets are called off, and they begin again once the link is free.
// A transfer that merely went behind the client's would look stalled to every node on its way. journal/decisions/follows-yield.md has the other designs.

const (
	// A get that ends within noticed was held up by nothing.
	noticed = 100 * time.Millisecond
	// quiet bridges the gaps between the gets of one page or one file.
	quiet = 500 * time.Millisecond
	// However busy the clients are, the followed courses have a turn of shortTurn after each longestWait.
	longestWait, shortTurn = 9 * time.Second, time.Second
)

type followersKey struct{}

// Yield gives a get the link to itself until done is called. It does nothing for the Follower's own gets.
func (f *Follower) Yield(ctx context.Context) (done func()) {
	if ctx.Value(followersKey{}) != nil {
		return func() {}
	}
	waits := time.AfterFunc(noticed, func() { f.gate.count(1) })
	return func() {
		if !waits.Stop() {
			time.AfterFunc(quiet, func() { f.gate.count(-1) })
		}
	}
}

// A gate is open or shut to the followed courses' gets.
type gate struct {
	mu      sync.Mutex
	clients int
	spell   *spell
}

// A spell is a time for which the gate stays as it is.
type spell struct {
	context.Context
	end    context.CancelFunc
	isOpen bool
}

func newGate() *gate {
	g := &gate{}
	g.begin(true)
	return g
}

func (g *gate) count(change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.clients += change
	if isFirst := change > 0 && g.clients == 1; isFirst || g.clients == 0 && !g.spell.isOpen {
		g.begin(!isFirst)
	}
}

// begin needs the lock.
func (g *gate) begin(isOpen bool) {
	if g.spell != nil {
		g.spell.end()
	}
	s := &spell{isOpen: isOpen}
	s.Context, s.end = context.WithCancel(context.Background())
	if g.spell = s; g.clients == 0 {
		return
	}
	length := longestWait
	if isOpen {
		length = shortTurn
	}
	time.AfterFunc(length, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.spell == s && g.clients > 0 {
			g.begin(!isOpen)
		}
	})
}

// pass runs get while the gate is open, and again if that has been cut short.
func (g *gate) pass(ctx context.Context, get func(context.Context) ([]byte, error)) ([]byte, error) {
	for ctx.Err() == nil {
		g.mu.Lock()
		s := g.spell
		g.mu.Unlock()
		turn, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(s, cancel)
		if !s.isOpen {
			<-turn.Done()
		} else if body, err := get(turn); err == nil || s.Err() == nil {
			stop()
			cancel()
			return body, err
		}
		stop()
	}
	return nil, context.Cause(ctx)
}

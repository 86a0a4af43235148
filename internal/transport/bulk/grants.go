package bulk

import (
	"crypto/rand"
	"sync"
	"time"

	"driftwood/internal/blob"
)

const (
	// ticketLife leaves a reader time to try its sources one by one.
	ticketLife = 2 * time.Minute
	// maxGrants bounds the table at about 2 MB. Beyond it the oldest tickets lapse early.
	maxGrants = 16384
)

// A ticket is a name, sent in the clear to say which grant is meant, and then a secret.
type ticket [8 + 16]byte

type ticketName [8]byte

func (t ticket) name() ticketName { return ticketName(t[:8]) }
func (t ticket) secret() []byte   { return t[8:] }

type grant struct {
	ticket ticket
	key    blob.Key
	size   int64
	made   time.Time
}

// grants remembers the tickets that this node has handed out.
type grants struct {
	mu     sync.Mutex
	byName map[ticketName]*grant
	byAge  []*grant
}

func (gs *grants) add(key blob.Key, size int64) ticket {
	g := &grant{key: key, size: size, made: time.Now()}
	rand.Read(g.ticket[:])
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for len(gs.byAge) > 0 && (len(gs.byAge) >= maxGrants || time.Since(gs.byAge[0].made) > ticketLife) {
		delete(gs.byName, gs.byAge[0].ticket.name())
		gs.byAge = gs.byAge[1:]
	}
	gs.byName[g.ticket.name()] = g
	gs.byAge = append(gs.byAge, g)
	return g.ticket
}

func (gs *grants) find(name ticketName) (*grant, bool) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g, ok := gs.byName[name]
	return g, ok && time.Since(g.made) <= ticketLife
}

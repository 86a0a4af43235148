package api

import (
	"container/list"
	"io"
	"sync"

	"driftwood/client"
)

// These bound the buffers and goroutines that clients can have the node keep. There are fewer requests than connections,
// so some connection is always idle, and can make way for a new one.
const maxRequests, maxConnections = 1536, 2048

// ownRequests are served beyond maxRequests, for the node's own user alone.
const ownRequests = 256

var errCrowded = Errorf(client.ErrRetryLater, "this node has too many clients: retry in a moment")

// A crowd is the open connections.
type crowd struct {
	mu   sync.Mutex
	idle list.List // of seats, the longest idle first
	busy int
}

// A seat is one connection's place in the crowd.
type seat struct {
	*crowd
	conn    io.Closer
	waiting *list.Element
	gone    bool
}

type seatKey struct{}

func (c *crowd) seat(conn io.Closer) *seat {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle.Len()+c.busy >= maxConnections {
		oldest := c.idle.Remove(c.idle.Front()).(*seat)
		oldest.gone = true
		go oldest.conn.Close()
	}
	s := &seat{crowd: c, conn: conn}
	s.waiting = c.idle.PushBack(s)
	return s
}

// begin reports whether the connection may have a request served. If so, call end afterwards.
func (s *seat) begin(limit int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy >= limit {
		return false
	}
	s.idle.Remove(s.waiting)
	s.busy++
	return true
}

func (s *seat) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy--; !s.gone {
		s.waiting = s.idle.PushBack(s)
	}
}

func (s *seat) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle.Remove(s.waiting)
	s.gone = true
}

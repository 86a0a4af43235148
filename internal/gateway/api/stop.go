package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// A stoppingPort accepts nothing once its context has ended and it has been closed, though its listener may stay open for the next server.
type stoppingPort struct {
	net.Listener
	ctx   context.Context
	close func() error
}

func (p stoppingPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil && p.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	return conn, err
}

func (p stoppingPort) Close() error { return p.close() }

// finish lets a server that accepts no more answer one request on each connection that is not idle.
// Shutdown would hang up on one whose request it has yet to read, and a node that only reopens its folder would so drop a call.
func finish(server *http.Server, open *sync.WaitGroup) error {
	server.SetKeepAlivesEnabled(false)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		open.Wait()
	}()
	select {
	case <-ended:
	case <-time.After(shutdownGrace):
	}
	return server.Close()
}

package api

import (
	"io"
	"net/http"
	"sync"
	"time"
)

// interimGap is a third of the silence that git-lfs bears, and as long as most calls may take.
const interimGap = 10 * time.Second

// KeepWaiting shows a client that its request is still being worked on, and promises it nothing. Call stop before answering.
//
// It sends a single 102, a line at a time, since Go's older clients take only five. So it is only for a client that is known
// to skip an interim answer, and it returns nil for a proxy, which would hold the lines back or take them for the answer.
func KeepWaiting(r *http.Request) (stop func()) {
	conn, _ := r.Context().Value(connectionKey{}).(*connection)
	// To an Expect, net/http writes an interim answer of its own.
	if conn == nil || isForwarded(r) || r.Close || !r.ProtoAtLeast(1, 1) || r.Header.Get("Expect") != "" {
		return nil
	}
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for line, end := "HTTP/1.1 102 Processing\r\n", ""; ; line, end = "Driftwood-Wait: 1\r\n", "\r\n" {
			select {
			case <-done:
				if end != "" {
					_, _ = io.WriteString(conn, end) // the answer will fail too
				}
				return
			case <-time.After(interimGap):
				if _, err := io.WriteString(conn, line); err != nil {
					conn.Close() // no answer can follow half a line
					return
				}
			}
		}
	})
	return func() {
		close(done)
		writer.Wait()
	}
}

package host

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"
)

// Log passes lines on without making their writer wait, which may hold the node's lock. A terminal can be paused,
// and a pipe or a disk can hang. Lines beyond a thousand are then lost.
type Log struct {
	lines         chan []byte
	closed, ended chan struct{}
}

// NewLog writes to out until Close.
func NewLog(out io.Writer) *Log {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // or Go ends the process once the reader of its standard error has gone
	l := &Log{make(chan []byte, 1000), make(chan struct{}), make(chan struct{})}
	go func() {
		defer close(l.ended)
		for {
			select {
			case line := <-l.lines:
				_, _ = out.Write(line) // there is nowhere to report that
			case <-l.closed:
				if len(l.lines) == 0 {
					return
				}
			}
		}
	}()
	return l
}

func (l *Log) Write(line []byte) (int, error) {
	select {
	case l.lines <- bytes.Clone(line):
	default:
	}
	return len(line), nil
}

// Close gives the last lines two seconds to be written.
func (l *Log) Close() {
	close(l.closed)
	select {
	case <-l.ended:
	case <-time.After(2 * time.Second):
	}
}

// maxLogFile is weeks of a node's lines.
const maxLogFile = 8 << 20

// LogTo appends standard error to a file from now on, and a crash's report too. A file that has grown large is first set aside.
// Call it before anything else writes there.
func LogTo(name string) error {
	if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() && info.Size() > maxLogFile {
		_ = os.Rename(name, name+".old") // or else it grows until the next start
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	os.Stderr = file
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

package host

import (
	"bytes"
	"fmt"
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

// LogFile appends to a file, which also gets a crash's report. While that cannot be opened or written, lines go to Spare.
// It is for one writer, which may have to wait for the disk: see NewLog.
type LogFile struct {
	Name  string
	Spare io.Writer

	file      *os.File
	isFailing bool
}

func (l *LogFile) Write(line []byte) (int, error) {
	err := l.open()
	if err == nil {
		_, err = l.file.Write(line)
	}
	if err != nil && !l.isFailing {
		_, _ = fmt.Fprintf(l.Spare, "cannot keep a log: %v (put that right, or choose another with --log-file)\n", err)
	}
	if l.isFailing = err != nil; l.isFailing {
		return l.Spare.Write(line)
	}
	return len(line), nil
}

// open first sets a file aside that has grown large.
func (l *LogFile) open() error {
	if l.file != nil {
		return nil
	}
	if info, err := os.Stat(l.Name); err == nil && info.Mode().IsRegular() && info.Size() > maxLogFile {
		_ = os.Rename(l.Name, l.Name+".old") // or else it grows until the next start
	}
	file, err := os.OpenFile(l.Name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	l.file = file
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

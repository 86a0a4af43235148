package record

import (
	"bufio"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// Extension ends the name of every record.
const Extension = ".lab"

const (
	// writeEvery is what the lab's death can lose. The acknowledgements that
	// matter most are the last ones before a power cut.
	writeEvery = 20 * time.Millisecond
	// syncEvery is what a power cut of the record's own disk can lose. Syncing
	// more often would compete with the nodes under test.
	syncEvery = time.Second
)

// Read calls begin with the header, and then the function that it returns with
// each entry. It returns the length of the record's whole frames.
func Read(r io.Reader, begin func(Header) func(Entry)) (int64, error) {
	r = bufio.NewReader(r)
	payload, ok := readFrame(r)
	var h Header
	if !ok || json.Unmarshal(payload, &h) != nil || h.Scenario == nil || h.Host < 0 || h.Host >= h.Hosts {
		return 0, errDamaged
	}
	if err := h.Scenario.Validate(); err != nil {
		return 0, err
	}
	visit := begin(h)
	for length := int64(0); ; {
		length += int64(frameHead + len(payload))
		if payload, ok = readFrame(r); !ok {
			return length, nil
		}
		block, err := inflate(payload)
		if err != nil {
			return 0, errDamaged
		}
		entries, err := decodeBlock(block)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			visit(e)
		}
	}
}

// Write writes a whole record at once, as tightly as it can.
func Write(w io.Writer, h Header, entries []Entry) error {
	head, err := json.Marshal(h)
	if err != nil {
		return err
	}
	if _, err := w.Write(frame(head)); err != nil {
		return err
	}
	z, _ := flate.NewWriter(nil, flate.BestCompression) // fails only for an unknown level
	return writeBlocks(w, z, entries)
}

func writeBlocks(w io.Writer, z *flate.Writer, entries []Entry) error {
	for block := range slices.Chunk(entries, maxBlockEntries) {
		if _, err := w.Write(frame(deflate(z, encodeBlock(block)))); err != nil {
			return err
		}
	}
	return nil
}

// A Log is a record that is being written. Any goroutine may add to it.
type Log struct {
	mu      sync.Mutex
	pending []Entry // writeEvery's worth, unless the disk stalls
	closing chan struct{}
	closed  chan error
}

// OpenLog starts a record at path. If this run's record is there already, it
// passes the old entries to replay and goes on after them.
func OpenLog(path string, h Header, replay func(Entry)) (*Log, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := seekEnd(f, h, replay); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	l := &Log{closing: make(chan struct{}), closed: make(chan error)}
	go func() { l.closed <- errors.Join(l.keepWriting(f), f.Sync(), f.Close()) }()
	return l, nil
}

func seekEnd(f *os.File, h Header, replay func(Entry)) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		return errors.Join(Write(f, h, nil), f.Sync())
	}
	var old Header
	length, err := Read(f, func(h Header) func(Entry) { old = h; return replay })
	if err != nil {
		return err
	}
	if !old.SameRun(h) || old.Host != h.Host {
		return errors.New("it records another run: to resume, give the same scenario and --start")
	}
	_, err = f.Seek(length, io.SeekStart)
	return errors.Join(err, f.Truncate(length))
}

// SameRun says whether two records are of one run.
func (h Header) SameRun(g Header) bool {
	a, _ := json.Marshal(h.Scenario) // plain data
	b, _ := json.Marshal(g.Scenario)
	return h.Start.Equal(g.Start) && h.Hosts == g.Hosts && string(a) == string(b)
}

// Add appends e without waiting for the disk.
func (l *Log) Add(e Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(l.pending, e)
}

// Close writes what is left, and reports any error since the log was opened.
func (l *Log) Close() error {
	close(l.closing)
	return <-l.closed
}

func (l *Log) keepWriting(f *os.File) error {
	z, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for an unknown level
	flush := func() error {
		l.mu.Lock()
		entries := l.pending
		l.pending = nil
		l.mu.Unlock()
		return writeBlocks(f, z, entries)
	}
	write, sync := time.Tick(writeEvery), time.Tick(syncEvery)
	for {
		var err error
		select {
		case <-write:
			err = flush()
		case <-sync:
			err = f.Sync()
		case <-l.closing:
			return flush()
		}
		if err != nil {
			return err
		}
	}
}

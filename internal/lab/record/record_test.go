package record

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"driftwood/internal/lab/scenario"
)

var sample = []Entry{
	{Kind: Put, At: 5 * time.Second, Lag: tick, Wait: time.Second, Node: 7, Blob: 12, N: 3, IDs: [3]ID{1 << 63, 2, ^ID(0)}},
	{Kind: Get, At: -time.Second, Blob: -9, Outcome: RetryLater, Flags: First | Guest, Text: "in doubt"},
}

func testHeader(t testing.TB) Header {
	s, err := scenario.Open("smoke")
	if err != nil {
		t.Fatal(err)
	}
	return Header{Scenario: s, Start: time.Unix(1e9, 0), Hosts: 1}
}

// appendTo opens the log, adds entries, and returns those that were there.
func appendTo(t *testing.T, path string, entries ...Entry) (old []Entry) {
	log, err := OpenLog(path, testHeader(t), func(e Entry) { old = append(old, e) })
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range entries {
		log.Add(e)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	return old
}

func TestALogTornAnywhereInItsLastBlockGoesOn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	appendTo(t, path, sample...)
	before, _ := os.ReadFile(path)
	appendTo(t, path, Entry{Kind: Beat})
	after, _ := os.ReadFile(path)
	for length := len(before); length < len(after); length += 3 {
		if err := os.WriteFile(path, append(slices.Clone(after[:length]), 0xee, 0, 0, 0), 0o644); err != nil {
			t.Fatal(err)
		}
		appendTo(t, path, Entry{Kind: Resumed})
		if got := appendTo(t, path); !slices.Equal(got, append(slices.Clone(sample), Entry{Kind: Resumed})) {
			t.Fatalf("torn at %d: %v", length, got)
		}
	}
}

func TestAnotherRunsRecordIsLeftAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	appendTo(t, path, sample...)
	other := testHeader(t)
	other.Scenario.Seed++
	if _, err := OpenLog(path, other, func(Entry) {}); err == nil {
		t.Error("resumed with another seed")
	}
	if got := appendTo(t, path); !slices.Equal(got, sample) {
		t.Errorf("the record is now %v", got)
	}
}

func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	if err := Write(&file, testHeader(f), sample); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if length, _ := Read(bytes.NewReader(b), func(Header) func(Entry) { return func(Entry) {} }); length > int64(len(b)) {
			t.Errorf("read %d of %d bytes", length, len(b))
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeBlock(sample))
	f.Fuzz(func(t *testing.T, b []byte) {
		if entries, _ := decodeBlock(b); len(entries)*columns > len(b) {
			t.Errorf("%d entries from %d bytes", len(entries), len(b))
		}
	})
}

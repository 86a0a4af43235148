package keyindex

import (
	"encoding/binary"
	"runtime"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/storage/keyset"
)

// bytesOfARecord measures a table whose pages have all been split lately, which is when they are emptiest.
func bytesOfARecord() int {
	const count = 36_000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	var records keyset.Table[entry]
	for i := range uint64(count) {
		records.Put(blob.KeyOf(binary.AppendUvarint(nil, i)), entry{})
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int(after.HeapAlloc-before.HeapAlloc) / records.Len()
}

// A key and its entry are 72 bytes.
func TestARecordTakesLittleMoreThanItsBytes(t *testing.T) {
	if size := bytesOfARecord(); size > 85 {
		t.Errorf("a record takes %d bytes", size)
	}
}

func TestAnIndexThatRoguesHaveFilledFitsTheMemoryOfANode(t *testing.T) {
	known.Issue(t, "a full index takes")
	if size := bytesOfARecord() * mostRoom / 1e6; size > 300 {
		t.Errorf("a full index takes %d MB", size)
	}
}

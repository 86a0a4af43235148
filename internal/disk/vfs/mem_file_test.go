package vfs

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestPagesHoldWhatOneSliceWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	somewhere := func() int { return max(0, random.IntN(4)*pageSize+random.IntN(5)-2) }
	var file content
	var want []byte
	for i := range 1000 {
		c := change{offset: int64(somewhere())}
		if size := somewhere(); size > 0 && i%3 > 0 {
			c.data = bytes.Repeat([]byte{byte(i)}, size)
		}
		file.apply(c)
		end := int(c.offset) + len(c.data)
		want = append(want, make([]byte, max(0, end-len(want)))...)
		if copy(want[c.offset:], c.data); c.data == nil {
			want = want[:end]
		}
		offset, size := int64(somewhere()), somewhere()
		got, wanted := make([]byte, size), make([]byte, size)
		file = file.clone()
		n, err := file.readAt(got, offset)
		m, wantErr := bytes.NewReader(want).ReadAt(wanted, offset)
		if file.size != int64(len(want)) || n != m || err != wantErr || !bytes.Equal(got, wanted) {
			t.Fatalf("change %d: read %d bytes and %v, want %d and %v", i, n, err, m, wantErr)
		}
	}
}

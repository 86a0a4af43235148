package host

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestALogThatNobodyReadsHoldsUpNoWriterAndKeepsItsFirstLines(t *testing.T) {
	r, w := io.Pipe()
	log := NewLog(w)
	for i := range 5000 {
		fmt.Fprintln(log, i)
	}
	go func() {
		log.Close()
		<-log.ended
		w.Close()
	}()
	if text, _ := io.ReadAll(r); !strings.HasPrefix(string(text), "0\n1\n") || !strings.Contains(string(text), "\n999\n") {
		t.Errorf("it wrote %.20q and %d bytes in all", text, len(text))
	}
}

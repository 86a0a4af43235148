package host

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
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

func TestALogFileThatCannotBeOpenedLosesNoLineAndIsUsedOnceItCan(t *testing.T) {
	var spare strings.Builder
	log := LogFile{Name: filepath.Join(t.TempDir(), "disk", "log"), Spare: &spare}
	fmt.Fprintln(&log, "one")
	fmt.Fprintln(&log, "two")
	if err := os.Mkdir(filepath.Dir(log.Name), 0o700); err != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(&log, "three")
	defer func() { _, _ = debug.SetCrashOutput(nil, debug.CrashOptions{}), log.file.Close() }()
	text, _ := os.ReadFile(log.Name)
	if got := spare.String(); string(text) != "three\n" || strings.Count(got, "cannot keep a log") != 1 || !strings.HasSuffix(got, "\none\ntwo\n") {
		t.Errorf("the file has %q, and the spare %q", text, got)
	}
}

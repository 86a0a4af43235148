package snapshot

import (
	"os"
	"testing"
)

func TestTheRealLogIsReadToItsEndAndAWaitEndsWithTheWatch(t *testing.T) {
	log, err := os.Open("/dev/kmsg")
	if err != nil {
		t.Skip("needs the right to read the kernel's log: ", err)
	}
	log.Close()
	w, _, err := openLog(log.Name())
	if err != nil {
		t.Fatal(err)
	}
	go w.Close()
	if _, err := w.Wait(); err == nil {
		t.Error("it has made up a sign")
	}
}

package snapshot

import (
	"os"
	"syscall"
	"testing"

	"driftwood/internal/known"
)

func TestAPlainAccountHearsOfSnapshots(t *testing.T) {
	if restricts, _ := os.ReadFile("/proc/sys/kernel/dmesg_restrict"); os.Geteuid() != 0 || string(restricts) != "1\n" {
		t.Skip("needs root, and a kernel that keeps its log from other accounts")
	}
	known.Issue(t, "it gets no sign")
	const nobody = 65534
	if err := syscall.Seteuid(nobody); err != nil {
		t.Fatal(err)
	}
	defer syscall.Seteuid(0)
	w, _, err := Open(KernelLog)
	if err != nil {
		t.Fatal("it gets no sign: ", err)
	}
	w.Close()
}

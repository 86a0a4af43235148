package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the next bytes of heap. Each event touches another node's tables,
// so with small pages nearly every one misses the TLB. Go has no switch for it, but the advice stays with
// the addresses of a block that is freed untouched, and the heap grows into them.
func preferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a refusal costs only time
	runtime.GC()
}

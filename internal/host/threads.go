package host

import (
	"runtime"
	"sync"
)

// ownThreads are those that Go, the sockets and the node's watchers keep besides one for each processor.
const ownThreads = 12

// SpareThreads is how many threads may wait in the kernel. Go ends a process that is refused one, as under TasksMax= or a container's
// limit on tasks. Where the limit is tight, the first call also has the process use fewer processors.
var SpareThreads = sync.OnceValue(func() int {
	processors, spare := shareThreads(threadLimit(), runtime.GOMAXPROCS(0))
	if processors < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(processors)
	}
	return spare
})

// shareThreads counts two threads for a processor, since one that is slow in a system call is replaced.
func shareThreads(limit, processors int) (used, spare int) {
	used = max(1, min(processors, limit/8))
	return used, max(0, limit-2*used-ownThreads)
}

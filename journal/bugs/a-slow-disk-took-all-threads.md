# A slow disk ran a node out of threads

**How it showed.** With a limit of 256 tasks, a disk of 20 ms and 1,000 readers of a followed course, a lab died of `failed to create new OS thread`. So had 237 of 3,600 nodes on one host. Shown by an independent test of the limits.

**Cause.** Followed files were read outside the disk's queue, and the only bound was 320 threads for each of three kinds of call, whatever the process might have.

**Fix.** They wait in the queue, as goroutines. The bound is fitted to `RLIMIT_NPROC` and to what the control groups have left at the start. Under a tight limit the process also uses fewer processors.

**A wrong guess.** Reads from the page cache were left unbounded, as calls that do not wait. On a busy machine each held a thread all the same, and under a limit of 48 the node reached 42 to 46. With those bounded too it reaches 17 or 18, and under 256 it reaches 53 to 67 (measured).

**Cost.** None without a limit. A process cannot reserve threads, so others that share its limit can still use it up.

**Tests.** `threads_linux_test.go` in `internal/host`, and `TestASlowDiskHoldsNoMoreThreadsThanTheProcessMayHave` and `TestOnlySoManyFilesAreReadFromMemoryAtOnce` in `internal/disk/vfs`.

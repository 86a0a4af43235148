# A disk that hangs

**Problem.** An independent check froze the volume of 8 machines in 24. A large get or put at one of them had no answer in 60 s, where 10 are promised:
it waited for a file in the spool. Nothing bounded the goroutines that waited either. A system call cannot be called back, so somebody must be left waiting.

| Option | Why not |
|---|---|
| A deadline on each HTTP handler | The client gets its 503, but each call leaves a goroutine, a thread and its spool memory behind, and no get is served. |
| Time out every file operation | A slow sync of a large file would then never succeed. A read that times out looks like a bad copy, which is deleted. A rename may land after its caller has cleaned up. |
| Exit, and let the service manager restart | A process in such a call cannot even be killed, and its user could still have been served. |
| **Watch every operation, refuse new files, and let only clients walk away** | Chosen. |

`vfs.Watchdog` calls the disk hung when an operation has taken 3 s. Work on durable files is never given up: it ends when the disk recovers, just as it would
have. What bounds it is that no file is opened while operations of that kind are overdue and none has ended for 3 s, which a slow disk does not meet.
Reads and writes are judged apart, since a frozen volume reads, and its copies are worth serving. Clients wait through `Await`, and then turn to the network.
A large body that the spool cannot put in a file goes in memory if there is room, which also serves a disk that is full or read-only.

**Measured,** on real processes, with the volume frozen for 100 s: every get and put at the 8 succeeded, those of 12 MB too, and the slowest call took 6.8 s.

**Left.** The first gets that meet a disk which does not read are 3 s late. An upload of unknown size over 8 MiB needs the disk.
A body that was cut short, and a node that could not stop, were [mended later](../bugs/h9-hung-disk.md).

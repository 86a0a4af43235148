# H9: a hung disk kept a node from stopping, and cut a body short

Found by an independent review of 7103b56, and left open in [hung-disks.md](../decisions/hung-disks.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node that was told to stop did not | It waited for its journal and its files | It closes its sockets, and gives up on a disk that hangs. That is as safe as a power cut | `TestANodeStopsWhileItsDiskHangs` |
| A body ended early after its 200 | A large body is read from its file as it is sent | If that hangs or has rotted, the blob is got anew and the read goes on | `TestABodyWhoseFileFailsHalfwayIsFinishedFromTheNetwork` |

Stopping also closed the shelf while the housekeeper could still give it work. It now waits for the housekeeper first. A log that hangs is [H4](h4-full-send-buffer.md).

**Cost.** A resumed body is fetched whole. No format or message changes.

**With no other source** the read is tried again for as long as the call's ten seconds allow, so a hang of up to six is outlasted (`TestABodyWithNoOtherSourceOutlastsOneReadThatHangs`).

**Left.** After a longer one a body is still cut short if no other holder is in reach, if the memory for bodies is spent, or if it was asked of `/v1/local/`, which may not use the network. The client sees that by its length.
Only holding every body in memory before its 200 would prevent it, since the bytes are then nowhere else. But one body of 64 MiB is all the memory for bodies, so one idle reader would shut out every other, which was [H3](h3-clients-fill-memory.md). It is a known issue: `TestABodyWithNoOtherSourceIsWholeOrRefusedThoughItsDiskHangs`.
A part of memory for such bodies was considered, and not built. It would pass that test's 9 MiB and leave the bug: five idle readers of 64 MiB need more than a node's 300 MB, so a sound node would have to refuse the fifth, or cut one short.
The system keeps a process until the calls that it has made to a hung disk return.

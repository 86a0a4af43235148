# H4: a full send buffer stopped the node

**How it showed.** When a laptop's network card stopped taking datagrams, the node stopped answering its own user, even for blobs in its cache. Found by an independent review of 7103b56.

**Cause.** Once the socket's buffer was full, a send waited for room, and messages are sent under the node's one lock. The probes' socket could wait in the same way.
So could the log, which the node writes under that lock when a member misbehaves.

**Fix.** A datagram that finds the buffer full is lost, as it would be at any router. On macOS and Windows a goroutine writes, behind a queue of 4 MB. Probes use the same kind of socket.
The log has a queue of 1,000 lines.

**Tests.** `TestAFullBufferHoldsUpNoSender` in `internal/transport/datagram`, and `TestALogThatNobodyReadsHoldsUpNoWriterAndKeepsItsFirstLines` in `internal/host`.

**Cost.** An upload that overruns a small buffer now sees loss, where it waited. macOS and Windows copy each datagram once more. Neither was measured.
A log that hangs loses lines, and a crash may lose the last one. No format changes.

# Truncating the file of sessions killed a lab

**How it showed.** `truncate` on `ID.sessions` in the run folder ended the process with SIGBUS within a second. Shown by an independent test of the limits.

**Cause.** The link wrote straight into a shared mapping of that file.

**Fix.** The mapping is touched in two functions only, which turn a fault into giving it up. The file has then changed, so its seal no longer holds, and the next process shakes hands anew.

**Cost.** One copy of 132 bytes for each datagram of a lab.

**Test.** `TestMemoryThatIsCutShortEndsNoProcessAndIsZerosForTheNext` in `internal/host/runnote`.

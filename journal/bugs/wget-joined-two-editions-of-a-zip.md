# wget joined two editions of a zip

**How it showed.** After a broken connection and a new edition, plain wget exited 0 with the start of one zip and the end of another. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** A zip ignored `Range` and answered 200, of which wget skips what it has.

**Fix.** A range that starts past the first byte gets 428, unless it has `If-Range`. So it does by key, since a takedown changes that zip too.

**Cost.** wget no longer finishes a zip that broke off, even if nothing has changed.

**Test.** `TestAZipIsNotResumed`.

# A seek in a file of no known type panicked

**How it showed.** A player sought in a lecture that was opened by its key, while the file's start was out of reach. The handler panicked on a nil pointer, and the connection closed with no answer. Found by an independent test of the clients.

**Cause.** The start is read to tell the type, by a reader that belongs to no answer, and a failed read looked at that answer's status.

**Fix.** It does not. A seek whose type cannot be told is answered as `application/octet-stream`, so it waits out the gap like any other.

**Cost.** None.

**Test.** `TestASeekInAGapIsAnsweredThoughTheFilesTypeIsNotKnown` in `internal/gateway/api`.

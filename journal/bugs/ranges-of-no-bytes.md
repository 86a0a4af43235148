# A range of no bytes got 206, and some refusals were not JSON

**How it showed.** `Range: bytes=-0`, or any suffix of an empty blob, got 206 with a `Content-Range` that ends before it starts. Under `/files/` a 416 was plain text, and a 412 had no body. Found by an independent check of the clients.

**Cause.** Go's `http.ServeContent` answers so.

**Fix.** Every gateway goes through `api.ServeContent`. The first now gets 416, an empty blob gets 200, and refusals carry `{"error"}`. It costs nothing.

**Test.** `TestARangeOfNoBytesIsNoPartialAnswerAndRefusalsAreJSON` in `internal/gateway/files`.

Two such ranges in one header, as in `bytes=-0,-0`, still got 206, since the first match took the comma that the second began with. An independent check had read that in the code. `TestSeveralRangesOfNoBytesAreNoPartialAnswer` shows it.

# An empty file of a followed course did not open offline

**How it showed.** Offline, every empty file got 503 once the node had cached the empty blob, and took six seconds otherwise. Found by an independent test of the clients.

**Cause.** It has no part, so no shelf had its key, and the node asked whether that was taken down as it does for a cached blob.

**Fix.** No takedown binds the empty blob, so nobody is asked.

**Cost.** None.

**Test.** `TestAnEmptyFileWaitsForNoOrders` in `internal/gateway/follows`.

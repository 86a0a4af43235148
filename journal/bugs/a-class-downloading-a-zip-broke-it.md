# Thirty downloads of one zip deadlocked the node

**How it showed.** Thirty students got a zip of 4,000 files at once. All stalled for 8 s, and up to seven that had begun were broken off. Found by an independent test of the clients and connectors.

**Cause.** Each zip held room for its entries, and then waited for 48 more bytes of the same pool, which the other zips had filled.

**Fix.** In package `room`, a request that has taken room never waits for more. Its first 32 KiB lie outside the pools, and small further takes may use a spare half of the limit that newcomers cannot. Beyond that it is refused at once. This also mends captions, `index.html` in a large folder, and LFS batches.

**Cost.** Requests may hold 16 MiB more, and their slight takes no longer count against the others. Not measured.

**Test.** `TestARequestThatHasRoomNeverWaitsForMore`, `TestAClassThatFillsTheNodesRoomIsServedInTurn`.

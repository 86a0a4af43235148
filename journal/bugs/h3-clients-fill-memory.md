# H3: any local login could fill a node's memory, or pin its spool

**How it showed.** Sixteen slow readers of one 64 MiB blob under `/files/` took 1.1 GB. And 270 gets that announced a body and never sent it
held every file of the spool, so that the node could not read its own copies. Found by an independent review of 7103b56.

**Cause.** The gateways copied each part out of the spool, which is bounded, into memory of the request's own, which was not.
Before it answers, `net/http` reads what is left of a request's body, and only refused changes had a deadline for that.

**Fix.** A reader now reads its part where it lies in the spool (`course.Lender`). Clients may hold three quarters of the spool's files, so other nodes are still served.
What else a request can make the node hold (manifests, listings, the bodies of LFS batches and of `PROPFIND`, the list of orders) comes out of one bound of 32 MiB (`room`).
Every request with a body has a deadline. Headers and connections are bounded too. Beyond any of these the answer is 503.

**Cost.** A player that pauses keeps one part in the spool, so with hundreds of paused players on one node others get 503 until those are dropped, after a minute or two.
A header over 8 KiB is refused. No format changes.

**Tests.** `TestAReaderTakesNoCopyOfItsBlob`, `TestABodyThatNeverComesHoldsNoAnswerUp`, `TestClientsCannotBorrowEveryFile` and `TestRequestsShareOneBound`.

**Two bugs in the first fix.** An independent check of the clients and connectors found both.

- One player of a video in a folder of 125,000 files had all listings refused. Its request kept the room for the folder's manifest to its end. Room for parsing is now given back at once,
  a request waits for room while it has time, and loans over 2 MiB have 32 MiB to themselves. `TestAHugeRequestHoldsUpOnlyLargeOnes` shows the last.
- 2,048 idle connections shut the API, with no token. The connection that has been idle longest now makes way, and only requests are refused, beyond 1,536, with a proper 503.
  `TestIdleConnectionsMakeWayAndBusyOnesAreBounded` shows it.

**Two more.** A second independent check found these.

- One client that stopped reading a large listing had another course's files refused. Room for parsing now has a bound of its own, so there are three of 32 MiB. Listings of over 2,048 entries still wait for each other.
- Uploads were not bounded: 24 LFS objects at once took 749 MiB. Eight large ones are now cut at a time, with one window between them, and the next waits and then gets 503, or 429 from `/lfs`. `TestOnlyEightFilesAreCutAtOnce` shows it.

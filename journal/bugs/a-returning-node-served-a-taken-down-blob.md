# A returning node served a taken-down blob

**Found by** an independent test on real processes.

**How it showed.** A lab that had been off returned on a slow link, and served the blob from 3 s after its start. So did three that returned together.

**Causes.** Timers stood in for answers. Three seconds without one meant that there was no network, though a handshake and an exchange take three round trips. Two seconds after any message, a node took itself for caught up. And it did without a lead's word on a key after 1.5 s.

**Fix** (`orders/reach.go`). Only an answer counts as a comparison. A node neither calls itself offline nor settles among others that are behind while any of these holds:

- A hello may yet be answered, within six seconds of its first call.
- A hello has had a challenge and no welcome, in its first 30 s.
- A member that has spoken, even in gossip, owes an answer. That ends after ten seconds without a new order, or seven round trips.

A lead is awaited for six seconds, unless a partner that has every order has answered.

**What failed.** Without the second rule the blob was served for 11 s at round trips of 5.6 s. A hello to an address is always challenged first, so the first message takes two round trips.

**Cost.** A node with no network serves its own user after six seconds, where it took three. After a power cut of everybody, nodes that greet a dead machine settle after six seconds, where they took two. A get may wait six seconds for a dead lead. No message changes.

**Two more holes,** both on real processes. At round trips of 5.6 s, two runs of six served the blob for half a second. A trace showed that the first hello had left 0.9 s after the start, while the six seconds ran from the start. They now run from the first call, and six runs of six held.
A laptop that wakes with its sessions sends no hello, so it still waited only three seconds: at round trips of 4.6 s it served the blob in two runs of two. A question that has no answer yet now counts like a hello, and three of three held.
So an offline node's first file takes up to a second longer after a start, and six seconds after a short sleep, where it took three.

**Tests.** `TestALabThatReturnsOnASlowLinkServesNothingThatWasTakenDown`, and `reach_test.go` in `internal/orders`.

## No wait is long enough

A node that is alone must serve its user what it has, after some time T. Take two runs in which it sends the same datagrams. In one they are all dropped, as behind a captive portal. In the other they are all delayed by more than T, and a takedown was given.
Until T the node sees the same in both, so it serves the file in both. A longer T only moves the limit, and a call must be answered within ten seconds.
T is the six seconds after which the link gives a hello up, so this node could not open a session over a slower link either.

The kernel does tell of one case: with no route, a send fails at once. That cannot lengthen the wait where there is a route, since both runs above have one. It could shorten it where there is none, to the two seconds that a followed file is promised.
But a laptop that wakes has no route until its Wi-Fi is back, seconds later, and would then serve taken-down files on the best of networks. So that was not built.

## What need not be served

The proof starts from "a node that is alone must serve its user what it has". That is true only of followed courses, and of durable copies, since the last holder of three may hear nobody. The cache was never promised.

**Fix.** A copy that is only cached gets 503 until the node has compared orders since it started or woke, however long that takes (`Gossip.MayServeCached`). The rule sits in `Node.catchUpOn`, which both gets and the question "is this down?" pass.
So it also covers folders that the gateways remember. A node that keeps freezing offers other nodes its durable copies as before, and no longer its cache.

| Option | Why not |
|---|---|
| Gate gets alone, and exempt notes | A remembered folder was still listed, and an edition's record can be taken down too. A followed course keeps its own notes, so the exemption was not needed. |
| Refuse the cache whenever the node is offline | A laptop that loses its Wi-Fi amid a lecture would lose the cached rest after 30 s. It has compared orders, so it keeps serving until it sleeps. |
| Refuse the question "is this down?" for every key that is not kept | A followed file's sum is no blob's key, so large followed files would not open. |

**A wrong guess.** The first form asked the shelf what is followed. The shelf knows that only on a lab machine that lends its courses, so a laptop refused its own followed course (real processes).

**What stays.** Followed courses and durable copies are served offline though they were taken down, by the proof above. Two laptops that hear only each other have compared orders, and serve their caches.
A node with no cache on disk can list a folder that it read in the minute before its sleep. A network of one node takes no puts, so it has nothing cached, and its founder never waits.

**Tests.** `TestANodeServesNoCachedCopyThatWasTakenDownAtAnyDelay` (82 delays, after a start and after a sleep), `TestANodeThatIsCutOffKeepsServingItsCacheUntilItSleeps`, and `TestANodeThatStartsWithNoNetworkServesOnlyWhatItFollowsOrStores` in `internal/node`.

## Followed courses wait one second

Since followed courses are served offline in any case, the six seconds bought them only the links whose round trips take one to six seconds, and every offline student paid for that.
A followed key now waits for one second after the first call (`Gossip.Unanswered`). Any sign of a member in that second, even a challenge, brings the full wait back. Durable and cached copies wait as before.
A file's sum is no blob's key, so the question about it carries its manifest's key. Shortening the wait for every key that the node lacks would have let a taken-down file through on a slow link.
The name's lookup took another 1.5 s for every file. It is now skipped for a followed course while nobody is in reach.

The first file then came after 1.5 and 1.8 s (measured, one run of each of two set-ups).

**A wrong guess.** The second first ran from the first call of the link, or else ended after three. A node that remembers nobody makes no such call until a join address has answered its enquiry, and so took 3.0 s. It now runs from the start until there is a call.

**The price.** A laptop whose Wi-Fi returns over a second after it wakes serves a followed file that was taken down meanwhile, until then. It did so before if that took six seconds.

**Tests.** `TestANodeWithNoNetworkServesItsUserWithinTwoSeconds`, no longer marked, `TestOnALinkThatWorksAFollowedCourseWaitsForTakedowns` and `TestAFollowedCourseOpensBeforeItsNodeCanTellThatItIsOffline`.

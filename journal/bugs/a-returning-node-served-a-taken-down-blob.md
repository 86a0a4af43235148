# A returning node served a taken-down blob (partly open)

**Found by** an independent test on real processes.

**How it showed.** A lab that had been off returned on a slow link, and served the blob from 3 s after its start. So did three that returned together.

**Causes.** Timers stood in for answers. Three seconds without one meant that there was no network, though a handshake and an exchange take three round trips. Two seconds after any message, a node took itself for caught up. And it did without a lead's word on a key after 1.5 s.

**Fix** (`orders/reach.go`). Only an answer counts as a comparison. A node neither calls itself offline nor settles among others that are behind while any of these holds:

- A hello may yet be answered, in its first six seconds awake.
- A hello has had a challenge and no welcome, in its first 30 s.
- A member that has spoken, even in gossip, owes an answer. That ends after ten seconds without a new order, or seven round trips.

A lead is awaited for six seconds, unless a partner that has every order has answered.

**What failed.** Without the second rule the blob was served for 11 s at round trips of 5.6 s. A hello to an address is always challenged first, so the first message takes two round trips.

**Cost.** A node with no network serves its own user after six seconds, where it took three. After a power cut of everybody, nodes that greet a dead machine settle after six seconds, where they took two. A get may wait six seconds for a dead lead. No message changes.

**Left.** Members that send nothing for six seconds look like no network, and the link gives up a hello then. At round trips of 5.6 s one real run of two served the blob for half a second, just after those six. That was not traced. All runs at 1.4 to 4 s held. The marked test is `TestANodeWhoseFirstAnswerTakesOverSixSecondsServesNothingThatWasTakenDown`.

A later test measured the other side: 6.0 s for a followed file after an offline start, where two are promised. No timer serves both, since a slow link and no link look the same until the first answer. `TestANodeWithNoNetworkServesItsUserWithinTwoSeconds` is marked.

**Tests.** `TestALabThatReturnsOnASlowLinkServesNothingThatWasTakenDown`, and `reach_test.go` in `internal/orders`.

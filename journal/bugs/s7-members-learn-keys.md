# S7: members learnt keys that nobody gave them

**How it showed.** One reader answered lookups with another as a keeper, and that one was then asked for blobs by their keys. And any member that may store could have
every keeper list all its keys. Whoever has a key can read the blob. Found by an independent review of 7103b56.

**Cause.** The right to store was checked on replies, when the request had long been read. A listing asked for nothing but that right.

**Fix.** A secret message waits for the handshake anyway, so the link knows the callee's certificate before it leaves. It now drops a request for a keeper if the callee may not store.
The one such request that readers must hear, for a body in their cache, has become a kind of its own. It goes only to those whom a keeper has named.

A keeper lists keys only to its [fellows](../../internal/storage/exchange/fellows.go). That alone made a new bug: a machine that was retired while it was away, and that all have forgotten,
could no longer take over the leader's keys, nor therefore its history, and its drain never ended. Such a machine now forgets the partition when it is refused.
That is what it would have done a day after the merge, so the quorum rule is the same.

**Tests.** `TestTwoReadersCannotLearnAKey`, `TestAMessageForKeepersReachesNoOtherMember`, `TestAMemberThatKeepsNothingCannotListKeys`, `TestAKeeperCanListOnlyTheKeysNearItsPlace`
and `TestAMachineThatAllHaveForgottenCanStillDrain`. Each fails without its part of the fix.

**Cost.** One new kind of request, and an empty reply to a listing (link version 6). No byte or round trip more. A reader that was named as a keeper now costs a time-out, as a dead one does.
A new keeper's pull is refused until the source's view has it. A stranger that withdraws does not wait the usual day, in which others would have heard of its retirement.

**What is left.** A keeper must know the keys that it keeps, and can list those of the 52 keepers in its view: all keys in a small network, and about 2.5% among 3,000 keepers (by calculation).
A member that may store can also name itself as a keeper in the lookups that pass it, and is then asked for those keys.

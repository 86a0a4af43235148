# An acknowledged put was called freed

**Found by** the stories of freeing, and shown on real processes by an independent test of whatever deletes or refuses a copy. The second way was found by reading.

**How it showed.** A get said `"freed": true`, on which commands give up, while the holders of a later put were off. Nothing was lost.

**Causes.**

1. A retired blob was put again while its holders were off. The put left the key's record as it was, so the old holders came back and marked it.
2. A blob was freed, and put again while its partition had no quorum. That put is recorded in the fallback partition, and a get believed the mark without reading there.

**Fixes.**

1. No node marks a record any more, and a put of a known key now leaves its want there. The rule that brings freeing back must let [no mark stand beside a want that has grown](../decisions/freeing-by-proof.md).
2. A get says "freed" only once the fallback partition has proved that it has no record either. This matters today, for the marks that ff820281 has left.

**Cost.** A get of a freed blob takes a second quorum read. One whose first put went to the fallback partition gets a plain 503, since an alias does not say when it was written.
Machines that still run ff820281 under a wait can mark a blob as before, if they are its only holders in reach.

**Tests.** `TestHoldersThatMissedALaterPutDoNotMarkItsBlobAsFreed`, which passes only because nothing is marked, and `TestAFreedBlobThatWasPutAgainIsNotCalledFreed`. Both are simulated.

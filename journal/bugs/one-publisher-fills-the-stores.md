# One publisher can fill the stores (open)

**Found by** an independent check of hostile members.

**How it showed.** One publisher put blobs until it was refused, and another's put was then refused too (simulated).

**Cause.** There is no quota of bytes.

**Why only a quota can mend it.** Each of those puts is one that an honest publisher could make, and one lecturer may rightly fill a small network. To refuse some is to set a share for each publisher, which is a quota.
Nor may a revocation delete them: they were acknowledged, and another's course may have the same parts.

**What ends it.** A revocation stops the growth, and a takedown frees the room. No record says who put a blob, so the operator must find the keys, by the publisher's courses or by the dates of a store's files.

**Tests.** `TestOnePublisherCannotFillTheStores` is expected to fail. `TestPutsWorkAgainOnceThePublisherThatFilledTheStoresIsRevokedAndItsBlobsTakenDown` shows the remedy.

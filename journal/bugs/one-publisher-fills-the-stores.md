# One publisher could fill the stores

**Found by** an independent check of hostile members.

**How it showed.** One publisher put blobs until it was refused, and another's put was then refused too (simulated).

**Cause.** There was no quota of bytes.

**Why only a quota can mend it.** Each of those puts is one that an honest publisher could make, and one lecturer may rightly fill a small network. To refuse some is to set a share for each publisher, which is a quota.
Nor may a revocation delete them: they were acknowledged, and another's course may have the same parts.

**Fix.** [Tags and quotas](../decisions/usage-and-quotas.md). A publisher that may not store has a tenth of each store, and one that may is bound by any quota that the operator sets. Only a takedown frees the room.

**Tests.** `TestOnePublisherCannotFillTheStores` passes with a publisher that may not store, and `TestAQuotaBindsAPublisherThatStoresOnceItIsSet` has the other kind. `TestPutsWorkAgainOnceThePublisherThatFilledTheStoresIsRevokedAndItsBlobsTakenDown` shows the remedy where none was set.

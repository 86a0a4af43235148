# Orders that were written again forgot their lists

**Found by** an independent test of the operator's tools.

**How it showed.** Forty blobs were taken down by one command, and the file `orders` was deleted under each of five running nodes. Each wrote it again. After a restart all forty could be put and read.

**Cause.** Two places wrote the file anew. The one for a deleted file left out the sheets, which hold the keys of a large takedown.

**Fix.** One function, `rewriteOrders`, writes the orders and their sheets for both. No format changes. A list that every node has already lost comes back with the authority's next command.

**Test.** `TestOrdersThatAreWrittenAgainKeepTheirLists`. The case on real processes now passes on four seeds of four.

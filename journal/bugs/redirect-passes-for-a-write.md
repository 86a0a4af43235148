# A redirect turned a write into a read, which passed for success

**How it showed.** Behind a proxy that redirects port 80 with 301, `publish --name` exited 0 and changed nothing, and so did a `put` with one node of five alive. Found by an independent check of the clients and connectors.

**Cause.** Go's client follows most redirects with a GET, and the answer to that was taken for the acknowledgement. `publish` took any answer under 400 for a receipt.

**Fix.** An answer to another method than the one that was sent is an error, which gives the address to use. A put succeeds only on a receipt for its key.

**Cost.** `publish` hashes each part once more.

**Test.** `TestOnlyAReceiptAcknowledgesAWrite`.

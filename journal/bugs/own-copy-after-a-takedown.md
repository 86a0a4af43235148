# A woken node served its own copy of a blob that was taken down

**How it showed.** Twenty seconds after a takedown, a holder that had been paused woke up and answered `/v1/local/blobs/KEY` with the blob. Found by an independent check of the operator's commands.

**Cause.** That call alone did not wait for the node to catch up with the orders.

**Fix.** It waits as a get does.

**Test.** `TestAHolderThatWasOffServesNoOwnCopyThatWasTakenDown` in `internal/node`.

**Cost.** After a start or a sleep the call waits for a round trip, or 3 s if the node has no network, and says 503 if it hears others and cannot catch up in 4 s.

# A local read waited for the orders

**Found by** a reading of the code against the API's contract, by which `/v1/local/blobs/` answers 200 or 404 and never asks the network.

**Cause.** It compared orders first, as a get does. So a node that had just started answered after seconds, or with 503.

**Fix.** It reads the disk at once.

**Cost.** Until a returning node has a takedown, that one call still gives its copy. Gets wait as before.

**Test.** `TestALocalReadWaitsForNoOrders`. `TestAHolderThatWasOffServesNoOwnCopyThatWasTakenDown` demanded the wait. It now demands 410 of the first get, and no local copy after that.

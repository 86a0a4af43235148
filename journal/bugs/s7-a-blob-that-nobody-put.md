# S7: a keeper has a blob stored that no publisher put (open)

**How it showed.** A member that may store, and not publish, put a file into its own store. Repair then made three more copies. Found by an independent review of 7103b56.

**Cause.** A request to copy shows nothing of the put that made the blob. Neither does a key's record.

**What was tried,** on real processes, and thrown away:

| Attempt | Result |
|---|---|
| A keeper takes a repair only of a key that it has a record of | The blob was stored all the same, in a test of 23 s. A holder sends its blobs' records itself, as it must after keepers have lost theirs. |
| The same, and a relay brings no new key | Stored in a test of 80 s. Keepers pull all of each other's keys before they merge histories, and every 404 rests on that. |

So no rule on records can work while records are unsigned.

**Why no signature was added.** The publisher could sign each key, and holders keep that and show it with each repair. But blobs from before have none, and nor has a copy whose holder has lost its journal.
The last copy of such a blob, at one keeper, is just what the rogue shows. To refuse it loses acknowledged data, and to take it leaves the hole open. Two holders' word would serve for all but that last copy,
which is the one that most needs repair. A network that is founded with signatures, and keeps them in the blobs' files, could be strict. That changes the store's format, and is the way left to try.

**Test.** `TestAKeeperCannotHaveABlobStoredThatNoPublisherPut` is expected to fail. Nobody can read such a blob without its key, and no course can name it without a publisher.
A revocation and a takedown end the harm (`TestABlobThatNobodyPutGoesWithARevocationAndATakedown`, on real processes). A revocation alone may delete nothing, since the blob may be a true one that the rogue only passed on.

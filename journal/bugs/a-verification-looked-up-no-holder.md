# A verification looked up no holder

**Found by** an independent test of whatever deletes or refuses a copy, on real processes.

**How it showed.** After a network had grown from 18 labs to 110, a lecturer at her quota could neither retire nor revert. With no quota both put a third of the files again.

**Cause.** A verification asked only the holders whose addresses it had at hand. After growth they are neither on the key's list nor in view, so tagging fell back to a put, which asks only that list.

**Fix.** Before each round it looks up the holders that the record names, for the blobs that cannot get three answers without them. The directory keeps the addresses for the next batches.

A list that is in the middle of a change has no quorum for a moment, and the verification then still gives up. The put that follows is [beyond the quota](a-quota-refused-an-undo.md).

**Cost.** One lookup for each such holder. None where the addresses are known.

**Test.** `TestACourseIsTaggedWithoutAPutAfterTheNetworkHasGrown` (simulated).

# A lookup passes over an owner that pauses

**How it showed.** One of eight labs was stopped for half a second, and 68 of 70 calls of `/v1/lookup` for its id named the next node. The check of the promises shows it whenever processors are short. Found by an independent check of the core, on real processes.

**Cause.** An owner that misses four tries, and 250 ms, is taken for gone. No get, put or 404 rests on who is named, since those ask the keepers for their votes.

**Still open.** A pause cannot be told from a death while it lasts, and 99% of lookups under churn must name the live owner in time. So any limit leaves a longer pause that is passed over. A longer limit than 250 ms was not tried.

**Tests.** `TestAnOwnerThatPausesForHalfASecondIsNotPassedOver` is expected to fail.

**Since then.** [Fixed](a-lookup-named-the-next-node.md) in 85c37e4d. The test passes unmarked.

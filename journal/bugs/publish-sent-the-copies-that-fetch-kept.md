# `publish` sent the copies that `fetch` had kept

**How it showed.** An assistant who fetched, edited and published also published the `NAME.~1~` files with her own earlier edits. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The list of clutter lacked Driftwood's own.

**Fix.** They count as hidden.

**Cost.** A folder that has such a name gets another key.

**Test.** `TestWhatAFetchHasSetAsideIsLeftOut`.

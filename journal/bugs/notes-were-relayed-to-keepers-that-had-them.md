# Notes were relayed to keepers that had them

**Who found it.** We did, by booking every byte of upkeep by its kind on real processes, in scenarios that an independent check of the promises had shown to pass the limit.

**How it showed.** With six puts and about three notes a second among 24 labs, each lab received 900 to 1,400 B/s of relays that brought nothing (measured). Their senders counted 250, and the rest as repair.

**Cause.** A note's put writes its record to all of its keepers. One of them then relayed it to all but the first nine, as for any put, with a proof of some 600 bytes.
A note that had moved was also relayed and pulled with its proof, which its keepers had.

**Fix.** A note's put brings no relay. Relays and pulls of locations leave proofs out. Relays now waste 150 to 350 B/s there (measured).

**Cost.** A keeper that a note's put has missed gets the record with its leader's next comparison, and no longer by relay.

**Tests.** `TestANotesProofIsNeverRelayed` and `TestAMovedNoteIsPulledWithoutItsProof`.

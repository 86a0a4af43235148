# A quota refused an undo

**Found by** an independent test of whatever deletes or refuses a copy, on real processes.

**How it showed.** A lecturer at her quota got 403 for `course revert` of a restricted edition, and for `course open` of a sealed exam. Her withdrawn courses stayed in searches.

**Cause.** Envelopes and large drawers of the catalogue are ordinary blobs. Only notes had room beyond the quota.

**Fix, in storage.** A put that is made with `client.BeyondQuota` asks a keeper that has said "over quota" once more, and says that it is no new data. The keeper takes it out of `budget.Allowance`: 64 MiB a day for each publisher.
The flag is sent only after a refusal, because ff820281 cannot read it after a raw claim, and would stay silent even where the quota has room.

A fixed margin above the quota was the other choice. It fails once the operator lowers a quota below what is stored, which is when a lecturer most needs to retire.

**Cost.** One more round trip for such a put. A publisher that lies gains 64 MiB a day on each keeper, and again when a keeper restarts. It is charged for them, and the log names it.

**Test.** `TestAQuotaRefusesNoUndoWithinTheAllowance`.

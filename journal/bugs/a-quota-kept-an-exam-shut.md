# A quota kept an exam shut, and refused an undo

**Who found it.** Two independent tests of ff820281, of who may read what and of space.

**How it showed.** At her quota a lecturer could not open an exam, remove a reader, or revert a restricted course that she had retired by mistake. A course that she withdrew stayed in searches.

**Cause.** Envelopes and the catalogue's large entries are ordinary blobs, and only notes had room beyond a quota.

**Fix.** They are put with `client.BeyondQuota`, and so is a blob that tagging finds short of copies.

**Cost.** A publisher can pass its quota by that allowance.

**Tests.** `TestAQuotaRefusesNoOpeningListOrUndo`, `TestAPublisherAtItsQuotaWithdrawsACourseFromSearches`.

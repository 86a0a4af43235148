# A journal that was cut short passed for sound if its mark was damaged too

**How it showed.** An independent test on real processes cut one lab's journal short and emptied `journal.synced`. After a true vouch, 8 of 16 blobs got 404.

**Cause.** Without the mark, a missing end looked like a write that never finished.
Two more routes were found by reading. The rewrite of a damaged journal first set the mark to zero, so a crash or a full disk at that moment hid the damage.
And a failed sync leaves bytes that can be read but are not on the disk, which the next process synced in vain and then vouched for.

**Fix.** A journal with no readable mark is damaged, unless the run note proves its length. A damaged one loses its mark before it is rewritten, and gets one only afterwards. A start writes what lies beyond the mark again.
Format 2 had no marks, so a journal that no program of format 5 has run on is still read without one.

**Cost.** A machine that reboots without its mark joins as a newcomer. No format changes.

**Tests.** `TestAJournalWithoutItsMarkIsDamagedUnlessTheNoteProvesIt`, `TestAJournalThatWasCutShortLooksSoUntilItHasBeenRewritten` and `TestWhatAFailedSyncLeftReadableIsWrittenAgainAtTheNextStart`.

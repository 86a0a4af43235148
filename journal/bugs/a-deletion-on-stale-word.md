# A deletion that had failed was carried out later, on stale word

**How it showed.** A store turned read-only and was drained, so 50 deletions failed. The three other holders were then lost, and the volume was mended. The node deleted all 50 last copies. Found by an independent check of the store, on real processes.

**Cause.** [The fix for takedowns](a-deletion-that-failed-once.md) had each audit try every failed deletion again, however long ago the others had vouched for the copy.

**Fix.** Only blobs that were taken down are tried again. Once the disk takes changes, any other such file is hashed and is a copy again, as after a restart. It goes only if others vouch for it anew.

**Cost.** A drained machine whose volume is mended drains again. No format or protocol changes.

**Tests.** `TestAFileThatCouldNotBeDeletedIsACopyAgainOnceItCanBe` replaces `TestAFileThatCouldNotBeDeletedGoesOnceItCan`, which demanded the deletion. What that showed of takedowns is now in `TestATakedownErasesAFileThatIsSetAside`.

**A bug in the fix.** Immutable files in a writable folder were taken back, and given up, at every audit. Another independent check found that. Each now comes back once, and otherwise waits for the next start (`TestAFileThatCanNeverBeDeletedComesBackOnlyOnce`).

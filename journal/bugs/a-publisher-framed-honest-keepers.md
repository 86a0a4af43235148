# A publisher had honest keepers named for revocation, and took them past 300 MB (open for the memory)

**How it showed.** A publisher gave each of four keepers 950,000 different made-up records, within its quota. The keepers logged each other as misbehaving, and never the publisher.
They reached 338 MB, and 389 MB after a restart (measured). Found by an independent check of hostile members.

**Cause.** Whoever used up a quota was accused. But keepers pass on each other's records, runs and configurations, and a reader suspects every source of a body that one has spoilt.
And a page of the index doubled when it grew. Keys are hashes, so all pages split at about the same time, and were then all half empty.

**Fix.** Only a member's own act is an offence. A quota that is used up is logged in other words, which advise no revocation. A keeper also names a publisher for each 100,000 records
that it has brought itself, which is long before the keepers that pass them on are named. A page grows by an eighth.
Under the same attack nobody was accused, and the keepers took 253 MB with 2.6 million records, and 291 MB after a restart (measured once).

**Still open.** An index may hold six million records, which is about 500 MB (reckoned). A lower bound would halve what one publisher can store, and let it stop the sharing of records
in minutes, which is the worse harm. Records cannot be dropped ([why](s5-full-indexes-and-endless-hashing.md)), and six million keys alone are 192 MB. The way left is an index on disk.
`TestAnIndexThatRoguesHaveFilledFitsTheMemoryOfANode` is expected to fail.

**Tests.** The three in `internal/storage/blame_test.go`, and `TestARecordTakesLittleMoreThanItsBytes`. All failed without the fix.

**Cost.** A rogue keeper that uses up a quota is named, but no longer accused. An honest publisher of 100,000 blobs is named too. A page is copied about five times between two splits, where it was once. No message or format changes.

# A blob that was taken down stayed on a disk that had once refused to delete it

**How it showed.** A store was read-only for ten seconds, in which a takedown came. The file was still there 90 s after, though gets said 410. Found by an independent check of the operator's tools, on real processes.

**Cause.** The store noted the file as stuck, and nothing tried again before the next start.

**Fix.** Each audit of the store tries those deletions again, and deletes what the cache has of blobs that were taken down.
A file that was merely missing is no longer deleted at all. Beneath a volume that is away the folder may be read-only, and the file would have counted as stuck, and been deleted on its return.
Nor is a corrupt file tried again: an independent check of the fix saw that an operator may have copied a sound one over it.

**Cost.** None. No format or protocol changes.

**Tests.** `TestATakedownErasesAFileThatIsSetAside`, since [the fix had a bug](a-deletion-on-stale-word.md), and `TestAFileWhoseVolumeWasAwayIsNotDeleted` and `TestASoundFileThatIsPutOverOneThatCouldNotBeDeletedStays` for the two exceptions. The cache's part has no test of its own.

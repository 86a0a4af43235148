# A takedown left a file that had been set aside

**How it showed.** A blob's file could not be read when its takedown came. It stayed on the disk until it could be read or the node restarted, and a drain waited for it. It was never served.
Found by reading, in an independent check, and then reproduced by the test.

**Cause.** A takedown deleted only what the inventory had, and a file that is set aside is no copy. So it was with one that turned up after the order, unreadable or cut short.

**Fix.** The shelf deletes such a file when the order comes, and after each audit of the store.

**Cost.** None. No format or protocol changes.

**Test.** `TestATakedownErasesAFileThatIsSetAside`.

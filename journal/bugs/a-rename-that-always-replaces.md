# `fetch` can lose a save where a rename always replaces (open)

**How it showed.** By reading, and in a test that plays such a disk. It is what is left of [a wider bug](fetch-lost-a-save-as-it-renamed.md).

**Cause.** On Windows and NFS, `fetch` sees that a name is free and then renames a file to it. A file that is created between the two calls is replaced.

**Why it is open.** No fix was tried, since neither system was at hand. Windows needs a rename by handle that stays inside the copy. NFS could link and then unlink, but the file is still open then, for its lock.

**Test.** `TestASaveIsKeptOnADiskWhoseRenamesAlwaysReplace`.

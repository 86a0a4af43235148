# `fetch` could lose a save where a rename always replaces

**How it showed.** By reading, and in a test that plays such a disk. It is what was left of [a wider bug](fetch-lost-a-save-as-it-renamed.md).

**Cause.** On Windows and NFS, `fetch` saw that a name was free and then renamed a file to it. A file that was created between the two calls was replaced.

**Fix.** Windows is asked for a move that does not replace. Elsewhere, a disk that has no such rename gets a link, which fails if the name is taken. The file is first moved to a passing name: a kill between the link and the removal would otherwise leave the finished file a partial one's name, to which a later fetch would write.

**What no fix can reach.** A disk with neither call, such as exFAT through FUSE, has two ways to give a file its name. A rename replaces, and an exclusive create shows the file before it is whole. There `fetch` still looks and then renames.

**Cost.** Two more calls a file on NFS. The test plays such a disk: neither NFS nor Windows has been run.

**Test.** `TestASaveIsKeptOnADiskWhoseRenamesAlwaysReplace`.

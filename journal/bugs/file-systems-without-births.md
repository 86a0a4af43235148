# Without birth times every restart was a reboot, and a chmod locked a node out

**How it showed.** An independent test put four labs' run folders on ramfs and restarted their processes: puts and 404s waited for a vouch.
With data folders on ext4 with 128-byte inodes, `chmod -R` made every node say for good that another process had its folder. No release had either bug.

**Cause.** Where a file has no birth, its identity had the time of its last change. Each write of the run note so changed the identity that sealed it. A lock whose mode was set passed for a new file, and the node could not lock what it held already.

**Fix.** The kernel's handle of the file stands in for the birth, since it has the inode's generation. The time of change is left only for file systems that have neither, and there the note and the lock go without it.
A kernel without `statx` takes the same path; that was read, and not run.

**Cost.** Where there is neither birth nor handle, a `chmod` or `chown` of a stopped node's `journal.run` still makes its start a reboot. That errs on the safe side.

**Test.** `TestAFileSystemWithoutBirthsKeepsTheLockAndTheNote`.

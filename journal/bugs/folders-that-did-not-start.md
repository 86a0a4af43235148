# Two data folders that no longer started

Both came with fixes since 7103b56, and were found by an independent check of the disks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node whose disk was full did not start after the upgrade | The format file had to be replaced, which needs a free block | It is then written in place | `TestAFullDiskIsTakenOver` |
| A folder was emptied while its node ran, and was refused as somebody else's at the next start | The node wrote its cache and stamps again, but not its format file | It looks for that file every two seconds and as it stops. Copies in the cache also mark a folder as a node's | `TestAFolderThatWasEmptiedUnderItsNodeIsStillItsOwn` |

**Cost.** One small read every two seconds. A disk that cannot even be written in place must still be mended before its first start after the upgrade, since the old program must be kept out.

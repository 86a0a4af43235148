# The disk: copies, bodies in transit, and the journal

## An index for 500,000 copies

A lab machine must be ready within 10 s of a restart. It needs every copy's key and size.

| Option | To learn 500,000 keys and sizes | Cost |
|---|---|---|
| Files named by key; `stat` each | 0.4 s to list + 1.9 s to stat | A cold start also reads 500,000 inodes: 128 MB at 256 bytes each |
| **The size in the name** (`KEY.SIZE`) | **0.4 s** | None that we found |
| An index file, or bbolt | not built | A second thing to sync in every put, to keep in step, and to rebuild when it rots |

(ext4, warm, three runs within 0.05 s, on a machine that was doing other work.)

So the directory is the index, and a copy is the blob's bare bytes: `sha256sum` checks it, and `cp` rescues it.

The directory is flat. Sharding by the first byte of the key, as Git does, would do nothing here, since
a node holds one arc of the ring and its keys all begin alike. Sharding by the last byte costs 256
directories a node and a second directory sync for a new one. Creating the 500,000 files in one directory
took 17 s, so the file system's own hashing is good enough.

Limits count whole 4 KiB blocks. Counting bytes would let a million 10-byte blobs take 4 GB under a 10 MB limit.

## What a restart may vouch for

Killing a process is harder than cutting the power, in one way. After a kill, a file that was renamed
but whose directory was not synced is there to be listed, and a journal record that was written but not
synced is there to be read. The new process would vouch for both, and a later power cut take them back.
So `store.Open` and `journal.Open` sync before they answer (`TestOpenMakesWhatItListsDurable`,
`TestOpenMakesWhatItReplaysDurable`).

A failed `fsync` on Linux marks the dirty pages clean, so that a second one succeeds and proves nothing.
The in-memory disk of the tests behaves the same way. The store throws the file away. The journal keeps the
records in memory and *writes* them again, which heals it without a restart.

## Between the hash and the last byte

"Checked before the first byte leaves" is not enough if the file rots after the check.

| Option | Why not, or why |
|---|---|
| Hash, then `sendfile` | A flip in between goes out as a 200 |
| Hash again while sending | Finds out after the bad byte has left |
| Every body in memory | A hundred 64 MiB gets are 6.4 GB |
| **Memory up to 8 MiB a body and 64 MiB in all; else a file, with a CRC for each 64 KiB taken while hashing** | Usual gets touch no disk before they answer. A large body costs 4 KB of checksums, and rot ends its response early |

The spool is bounded apart from the cache, so a node with `--cache-size 0` still gets and puts 64 MiB.

## Telling a torn tail from damage

A torn last write is normal; a lost synced record means that the ledger may be ahead of its names. With one
checksum a record, a flipped length looks exactly like a torn tail, and everything after it is dropped in
silence. So the header has a checksum of its own. A sound header that runs past the end is torn; anything else is
damage, and the reader hunts for the next sound header. Keys are chosen by publishers and could spell a
frame, so the header's checksum includes its offset. The test flips each byte of a journal in turn: each
flip is reported and costs one record. A file system that leaves zeros after a crash is reported as
damage, which errs on the safe side.

## The tests can fail

Seven bugs were planted by hand, one at a time, and the packages' tests caught each: no sync of the file, of the directory, of the directory
at a start, of the data folder itself, or of the journal; no check of the hash; no check of a block's CRC.

## A torn end, or damage?

A power cut on XFS or NTFS can leave zeros after the last synced record. The journal took them for damage, so a whole campus came back without
its histories. But zeros where synced records were must still count as damage, and the bytes alone cannot say which it is.

| Option | Why not |
|---|---|
| Forgive any nonsense that no sound frame follows | A last sector that the disk has zeroed would silently lose acknowledged records. |
| A seal after each sync, in the journal | It is lost together with the records that it seals. |
| The synced length in a second file, itself synced | Exact, but two syncs for every put's record. |
| **That mark, written but not waited for** | Chosen. It costs an open and a write of 12 bytes for each sync. |

Below the mark, all nonsense is damage, and so is a file that is too short, which went unnoticed before. My first version forgave everything beyond the mark.
The existing test of flipped bytes failed at once, for after a power cut the mark lags by whatever the system had not written back. So beyond the mark
a frame counts as torn only if it could be: it has no header, or has zeros in its record. What remains is a disk that zeroes the records of its last seconds *and*
loses power before the mark is written. That is a rollback, and witnesses notice it as they do any other.

# A disk is a resource

## The problem, and the roofline

The rig is six real keepers, each with 270,000 copies of 2 MB and 1.6 million records, on its own ext4 over a modelled disk: 10 ms a seek, 150 MB/s, no cache in the drive, 128 KB of read-ahead.
Four cores carry all the keepers, four readers and the model.

| 51aabf68, measured | Seeks | Time of the disk |
|---|---|---|
| Idle, each second (the scrub) | 3.1 | 46 ms |
| One get on a disk with nothing else to do | 2.2 | 37 ms, of which 22 are seeks and 15 are bytes |
| One put, in all four disks | 19 | 250 ms |
| A cold start with a cache of 130,000 names | 11,315 | 114 s, and the first get after 128 s |

**Roofline, reckoned.** A get needs the file's inode (a seek) and its bytes (a seek and 13 ms): 33 ms, or 30 a second. If the directory's block is not in memory either, 23 a second.
The scrub takes 4.5% of that. A cold start needs the journal's 100 MB, which is under a second of the disk and four of a processor.

**Where the time goes under load.** Reads that overlap take turns at each read-ahead, so a blob costs up to 16 seeks in place of two: 175 ms, or under six a second. Slower reads overlap more, so there is no way back.
After 350 ms a reader adds every other holder, each of which reads the whole blob too, and a read goes on when its reader has left.

**The simulator** has the same arm for machines that are `Spinning` (`internal/sim/whole/spindle.go`). With eight labs at 10 gets a second each, 3% of gets are in time, and none from then on.

# A disk is a resource

[A cold start](a-quick-cold-start.md) and [memory, records and verdicts](real-weight.md) have entries of their own.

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

## The design

1. **A blob is asked of the disk in one piece** (`vfs.ReadingWhole`), and its time of access is left alone. Linux cuts one `FADV_WILLNEED` down to the disk's read-ahead or its largest request, so the advice is given in steps.
2. **One queue** (`disk/schedule`, which is pure, and which the simulator runs). It measures the disk's pace, and lets as much run as ends within 60 ms: two reads on the model, 64 on an SSD or on a volume that has only latency.
   Classes share by start-time fair queueing. Reads and syncs have a window each, since a frozen volume still reads. Syncs are held back hard only while gets use a slow disk, since those that overlap share their cost. A job that hangs gives up its place.
3. **An offer tells of the disk's wait,** in four bits that 51aabf68 passes over. A blob that is in hand or in the page cache (`mincore`) has none, so busy keys are served even by a swamped disk.
   The reader takes the shortest wait, and adds no disk until the first has broken its word. Over 0.7 s of backlog is *swamped*, and a get whose holders all are ends at once.
4. **A reader refuses a get at the end of its own growing line** (`fetch/line.go`), and asks a waiting source for one chunk only (`pull`). Both came late: see below.
5. **A disk is dead only if it finishes nothing.** Reads that end within 5 ms do not count, since memory answers those on a dead disk too.

Not built: a read that begins with the offer, since readers ask several holders and use one; a setting or the kernel's `rotational` flag, which virtual disks get wrong; and a second call, "read it and then answer", which would keep waits out of the transport at the price of a round trip.

## What each change gains by itself

Measured, one run each, on cores that compilers shared. So the column for 30 says more about the processors than about the disks.

| Build | 10 gets a second a keeper | 30 |
|---|---|---|
| 51aabf68 | All refused, and keepers resign | All refused |
| Only 5, the dead disk | 93% refused, but no keeper resigns | All refused |
| Only 1, whole reads | 83% refused: reads that overlap without a limit still cost over five seeks each | All refused |
| Only 2, the queue | 99.6% in time, p99 1,185 ms, with the disk 90% busy | 3 a second in time |
| 1 and 2 | All in time, p99 737 ms, 44% busy | 1 a second |
| 1, 2 and 3 | All in time, p99 201 ms, 40% busy | 7 a second, and on idle cores all 30 with a p99 of 253 ms |

In the simulator, whose processors cost nothing, 1 to 3 serve 30 of 45 offered in time, which is the roofline, and refuse all but 2.5% promptly.

## What we got wrong

**The first real flood passed, and we took the job for done.** The same flood on a busier host made most gets late by up to nine seconds. The rig needs nearly all of its four cores for 180 gets a second, and once they run out the disks are no longer the limit: the readers are.
Each went on beginning transfers, some 130 at once, whose bodies spilled into files at both ends and cost yet more processor time. Nobody refused anything early, since each disk's own queue was within its limit.

We first blamed the asks that wait at a source, for taking up the reader's window. In the transport's simulator that was false for 51aabf68's window (784 ms without the remedy, 799 with it), and true for the one that replaced it (1,590 and 775 ms).

| Measured, 20 s each, busy host | In time, a second a keeper | Late |
|---|---|---|
| Offered 30: 1 to 3, on the former window | 7 to 10 | 29 to 39% |
| With the reader's line | 25 | 0.7% |
| With the new window and one chunk, and no line | 29 | None |
| Offered 45: the new window and one chunk | 8 | 31% |
| With a line that refuses once recent transfers have taken 1.2 s | 21 | 8%: it learns late, and so swings |
| **With a line that refuses by its length times its pace** | **29** | 0.1% |

The line spares a burst, sources without a wait, small blobs and lab machines. A client that keeps over 32 large gets open on a slow link, from spinning disks, now gets some 503s where it used to wait.

## What it costs an SSD

Not shown to 5%. `driftwood-bench` on a shared host moved by 20% between runs of one build. In three runs in turn the new build was 11% slower at small puts and 18% at uneven small gets, and in two more, in the other order, 3 and 4% slower.
Opening a blob on the shelf, three times in turn, took 12.3 to 15.1 µs before and 11.4 to 15.6 after for 1 KB in memory, 510 to 588 and 392 to 533 for 2 MB, and 1,674 to 2,009 and 1,671 to 2,196 for 2 MB from a virtual SSD. It needs a quiet machine.

## Left

- Only Linux is asked for whole blobs, and can tell what is in its page cache. Elsewhere the queue works alone, which is the row "Only 2".
- The cache's writes, deletions, the journal's syncs and listings do not pass through the queue. They show only in its pace.
- A cache or a store on a second volume shares the one queue.
- Beside repair after a write-off, a 404 takes 0.6 s and a put 0.5 s at the median.

[The runs](../runs/spinning-disks.md) have the whole rig's results.

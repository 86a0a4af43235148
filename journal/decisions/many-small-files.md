# Unchanged files are checked in batches, and fetched ones are synced in groups

**Problem.** An independent check timed 20,000 files of 1 to 16 KiB: 41 s to publish, 61 s to publish again with one changed, and 9 s to fetch.
Each unchanged file cost a poll of 24 keepers and then a put, since only a put made its holders hash their copies ([why that matters](../bugs/l5-publish-on-rotten-copies.md)).

| Measured on 8 idle cores, six keepers, ext4 with no journal | Runs, s | Target |
|---|---|---|
| `publish` | 12.1, 13.1, 16.1, 23.6, 24.2, 26.4 | 15 |
| again, one changed | 1.4 to 2.0 in six | 5 |
| `fetch`, a sync for each file | 4.7, 6.1, 8.4 | |
| `fetch`, in groups | 3.3, 3.5, 4.3 | 4 |

A first publication is all puts, and most of its processor time is the keepers'. It met its target only in the first two runs on that disk. In the last three the keepers took 142 to 153 CPU-s for 63 to 70.
We suspect the search for a free inode after the earlier runs' files were deleted, but have no profile of it.

## Publishing again

| Option | Against |
|---|---|
| Skip what has three holders (6.2 s for 5,000 files, in that check) | It succeeds on rotten copies. |
| Pack small files into larger blobs | A file's sum would be no key, and could not be taken down alone. |
| **`POST /v1/verify`** (17.2 to 0.58 s for 5,000; lifting the cap on requests alone had given 4.1) | Two more kinds of call. |

It shows what a put would: a quorum that has the record, by the same tally, and three holders that hash their copies. Sound copies alone would not do, since a refused put can leave them under a key that is called absent.
Each keeper gets one call a round for up to 256 keys. Whatever is not shown safe takes the old way, so a mistake in finding holders costs only time.

With 31 keepers 3,000 files took 0.55 s. Just after two were killed it took 22 s and 213 puts, of which up to 15 s is the wait for repair.
Among thousands of keepers few keys of a batch share one, so a key costs about 12 calls where it cost 36 (reckoned).
A file of 2 GiB still takes 13 s on six keepers, as each hashes 64 MiB a second for one publisher. That quota is a defence, and we left it.

## Fetching

One goroutine opened every file, at 0.17 ms each. That moved into the window: 2.25 to 1.50 s for 5,000, together with the lifted cap on requests. The walk also gets sixteen folders' manifests ahead, which matters only on long links.

| 5,000 files, two runs each | s |
|---|---|
| A sync for each | 1.84, 2.55 |
| and four times the window | 1.31, 1.37 |
| One `syncfs` for whoever waits in the window | 1.88, 2.05 |
| No sync at all | 1.12, 1.21 |

We had expected the shared `syncfs` to win. It lost because the window stood still during each. So files now wait for it outside the window, 384 at a time: 1.19 to 1.55 s became 0.95 to 1.12.
A file still gets its name only after its sync. `syncfs` also waits for other programs' writes and means nothing to FUSE, so it is used only for 32 files or more, on ext4, XFS and Btrfs. `GOGC=800` gained nothing.

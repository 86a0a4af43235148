# Memory, records and verdicts at a lab's real weight

A lab of the consortium has 270,000 copies, 1.6 million key records and a cache of 130,000 blobs. A 16 TB server has four million copies. All figures are measured on real processes with seeded stores, one run each, unless they say otherwise.

## Under 300 MB

| A lab with its cache, MB resident | Steady | Peak, with a rewrite of the journal |
|---|---|---|
| 51aabf68 | 282 | 341 |
| The rewrite's pages go to the disk as they are made | About the same | No higher |
| And the store and the cache are indexed by sorted pages, not by maps and a list | 254 | No higher |

The heap's profile showed 117 MB of records, 23 of the inventory, 23 of the store's map and 26 of the cache's map and list. Go's map of 32-byte keys takes 85 bytes an entry, where `keyset.Table` takes 40.
A server fell from 1,560 to 1,120 MB.

A rewrite's first pages now go to `journal.draft.tmp`, which takes the journal's place by the same rename as before. If the draft fails, so does every sync until the next rewrite, as when a rewrite failed before.
To go on with the old file would be kinder, but the log has by then counted a record that the old file lacks, and a restart would lose its vote.

**Not done.** Holders' ids could be interned, which would save 30 MB more, but a rogue can invent four ids for each record, and the digests need the ids themselves.

**Left.** Bodies in transit have 64 MB of their own. When slow readers keep all of that in use, a lab with a cache reaches 320 MB. In the last floods it reached 291.

## The room for records

A keeper took five million records on other keepers' word. With 5.1 million in the fleet, a new keeper stopped there for good, with no vote and no warning. The busiest of 2,000 keepers has 4.0 million at today's catalogue (reckoned).
The cap exists only to bound what rogues can cost in memory.

| Option | Verdict |
|---|---|
| A setting | An operator learns of it when 404s have already ended. |
| A larger constant | Rogues could then take a small machine's whole memory. |
| In proportion to the store's size | A keeper's records follow its arc and the others' disks, not its own disk. Small blobs break it too. |
| **A quarter of the machine's memory, between 6 and 24 million** | Chosen. A machine of 4 GB takes 10 million on others' word, and one of 8 GB 20 million, which is five times the busiest keeper's. |

The new keeper now has all 5.1 million and its vote after 31 s. At nine tenths of its room a node reports `records`, and `health` warns.
**The price:** rogues who fill an index can now cost a large machine 2 GB, and not 500 MB.

## `health`

On a sound fleet of 24 full keepers, 51aabf68 exited 1 after 1.2 s: it "missed 1% of keys". It had not run out of time, as it said, but of its 64 rounds. A few hundred surplus copies were being deleted, and each difference takes two or three rounds to narrow down.
Among four servers it said that 3.6 million blobs had no copy on a running machine. All had four. A holder's scan outlasted the call, so it was taken for silent.

| Change | Without it (simulated: 540,000 blobs on five keepers, 400 differences, round trips of 40 ms) |
|---|---|
| One more round for every 1,024 records, which is enough to compare them all | 10% of keys missed, at 200,000 blobs |
| A wide arc is narrowed down in four lanes | 22% missed, for want of time |
| A holder tells of its progress during a long scan | Only the servers show it: [the runs](../runs/spinning-disks.md) |
| An arc of over 262,000 records is divided before its first weighing | Nothing shown. It is reckoned to make a server's audit four times as quick, given the cores |

`ok-to-stop` gave true answers at both weights already. It gave up if over 131,072 of a machine's blobs were in doubt, as all are under heavy puts. That was meant to be a full lab's store, and is now 524,288.

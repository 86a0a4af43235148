# Half a million blobs, on real processes

The first design lost blobs because its repair was slow, and no test had enough of them to show it. So the second was run with 500,000 blobs
of 1 KB and a full lab machine's 1.6 million key records, written straight into the data folders. Clients make 200 requests a second throughout,
every answer is checked, and the copies are counted on the disks. It takes six minutes:

    TMPDIR=/dev/shm go test -run - -bench LargeCatalogue -benchtime 1x -timeout 30m -v ./internal/node

All figures are measured, on loopback with the disks in memory, on 32 cores that other work shared. So they show what the protocols and
the processor allow, and not a disk's syncs or a link's delay. Each column is one run: the first at 5838980, the second a few commits later.

| | Promised | 12 keepers, 4 campuses | `-keepers 8 -campuses 3` |
|---|---|---|---|
| Two keepers die: blobs left with two copies | | 55,891 | 101,304 |
| All have three after | 60 s | 13.0 s | 39.5 s |
| A replacement has all the key records after | 10 minutes | 3.2 s, in 174 MB | 6.1 s, in 204 MB |
| The keepers quadruple: gets missed | 0.1% | 0 of 17,664 | 5 of 17,640 |
| Gets missed before that | | 0 of 35,244 | 7 of 35,243 |
| The busiest node's maintenance, before that | 5,000 B/s | 4,334 | 4,764 |
| The same, in the minute of the quadrupling | 5,000 B/s | **7,851** | **10,905** |

No answer was wrong, and no put was refused. With the machine's load near 190, the first column's repair took 30 s.

## What the first runs found

- **A replacement stalled at 1.3 million records,** and then gained 50,000 a minute. We blamed the budget, and were partly right: a record
  cost 40.2 bytes with its headers, just over the 40 that count as repair. It now takes 37. But the stall stayed. A callee kept each reply
  for two seconds, and fell silent to a caller with 2,048 parts kept, so every fast pull failed after 52,000 records. Pacing pulls would have
  taken 130 s and still let many newcomers fill one callee. The caller now says when a long reply has arrived.
- **With three campuses, 50,502 blobs still had two copies after 186 s.** The survivor of a campus of two is owed a copy of half of all blobs.
  Those copies were as urgent as third copies, and the same limit held each pair of keepers to 800 calls a second, clients' calls included:
  1.6% of gets failed, and maintenance reached 53,000 B/s. With the limit lifted and third copies first at the sender, one run took 51 s,
  and another was stopped unfinished after a minute. With them first at the receiver too, 38 and 40 s.
- **Partners compared their blobs every few seconds during a repair,** since copies on their way make the digests differ. They now do so once
  in 30 s. The stopped run had also spent over 1 MB in 12 s between three keepers. We did not find out why, and it has not recurred.

## What is still missed

**A quadrupling breaks the limit on maintenance for one minute.** Every leader brings a new configuration to 23 followers, in five or so
exchanges with each, beside 2,200 B/s of the overlay's. Leaders no longer poll followers that are catching up, which saved 28% of the reports'
bytes. Even simulated, with 100,000 records, that minute takes 5,100 to 5,900, and the next 1,900. To keep the limit, reconfiguration would have
to be spread over minutes. We have not tried that, and the benchmark fails on this line.

A few gets fail while one keeper takes thousands of copies a second. We have not traced them.

Scattered differences are slow to find. A keeper that lacked a tenth of 20,000 records took 163 simulated seconds to pull them, on the budget for
searching. One that has missed a busy night's puts was not measured.

**The last run, at fc0aa97, was worse.** 15 of 11,776 gets missed as two keepers were replaced, and 102 of 17,625 in the quadrupling, where maintenance reached
21,225 B/s. No answer was wrong. Only the first half shared the machine, so that does not explain the quadrupling. It also showed honest members being logged as
misbehaving when two keepers died. Neither is traced.

## With repair in batches

These runs had 150,000 blobs, on a machine that other work kept far beyond its 32 cores. The full size was not run again.

| | Key records | Three copies after | A replacement's records | Gets missed in the quadrupling | Its maintenance, B/s |
|---|---|---|---|---|---|
| be7d431 | 1.6 million | 8.0 s | **not all in 10 minutes** | 0 of 17,638 | **9,179** |
| With batches | 600,000 | 9.3 s | 3.5 s | 0 of 17,654 | **8,654** |
| With the ceiling and the new door too | 1.6 million | 12.6 s | 23 s | **110 of 17,646** | 4,372 |

So the 102 misses did not recur on the old code at this size, and their cause is still not known. Its replacement stalled on the quota for records.
All 110 of the last run were refusals for overload, while 110 to 270 threads waited for the cores. The door then began to refuse at a shorter lag than it does now.

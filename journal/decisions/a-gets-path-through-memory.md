# A get's path through memory and threads

**The problem.** [A get of 2 MiB](a-gets-processor-time.md) cost 2.5 times its floor, where the aim is 1.5. Sixteen clients got a third of SeaweedFS's rate, where the aim is half. **Both are nearer, and both are still missed.**

All figures are measured. These are three runs in turn, on eight cores of an idle machine, by an independent check's program. The host kept the first old run waiting for cores.

| | 2f349b79 | 79e63034 |
|---|---|---|
| CPU-ms of one client's get | 13.9, 9.7, 9.9 | **9.2, 7.9, 7.7** |
| Its floor | 5.0, 4.0, 3.9 | 4.1, 4.0, 3.9 |
| 16 clients, a second | 273, 482, 449 | **533, 537, 620** |
| SeaweedFS | 1,221, 1,332, 1,405 | 1,401, 1,475, 1,624 |
| Nine keepers: 64 KiB, 16 clients, a second | 3,193, 4,258, 5,286 | 5,803, 5,800, 6,401 |
| 64 MiB, one client, CPU-ms | 658, 514, 533 | 470, 452, 432 |
| 2 MiB at 100 Mbit/s, p50, ms | 341, 183, 183 | 183, 183, 183 |
| At 1 Gbit/s | 29, 24, 23 | **29, 28, 27** |

The last row is worse, and we did not find why: on another machine the commits up to 2fa06850 all took 21 to 22 ms.
At 60 ms and 100 Mbit/s with 0, 1 and 5% loss, the median of 30 transfers was 230, 289 and 291 ms at b00934b3, and is 230, 288 and 290.

## What each change gains

On pinned cores of a busy machine, one program's cost varied by a third from run to run, which hides any single change. So these are the changed functions' own CPU-ms, from profiles.

| Change | Before | After |
|---|---|---|
| Bodies lie in pages of 256 KiB, which go to the client and the cache without a copy | 1.75 | 1.30. The kernel now takes the cache misses, and the next row has a part in this |
| A full cache overwrites the file that it would have deleted (timed alone) | 0.79 | 0.26 |
| A holder reads cached files by calls that cannot wait, and so wakes no thread | 0.75 | 0.39 |
| The goroutine that receives a piece also proves it: a lone reader's scheduler | 1.47 | 0.83. A get's wake-ups fell from 75 to 40 |
| Lists of asks are reused | 0.2 | Under 0.05 |
| Several pieces for one turn of the reader's lock | | No gain alone |
| That lock spins for 50 µs | 507 gets a second | 731. Later runs had 580 to 740 |

The cores had been 40% idle. A goroutine that sleeps at a lock wakes behind the one that released it, which here goes on to hash for half a millisecond.

**No gain:** to spread the socket's backlog over more fetches (ca4d58f7, reverted in 79e63034); a backlog of 7 MB, which also overflowed; to decrypt on one goroutine and hash on the callers' (563 a second).
Direct I/O for the cache took 0.45 to 0.92 CPU-ms, and 3 to 5 ms of waiting.

## Where the rest goes

From a profile of one client's gets, which itself adds about a seventh:

| Reader, 6.2 | | Holders, 2.5 | |
|---|---|---|---|
| SHA-256 | 1.2 | Sealing | 0.7 |
| Receiving and decrypting | 1.1 | Sending | 0.4 |
| TCP to the client | 1.1 | Reading, checksums and a copy | 0.6 |
| The scheduler and its monitor | 0.9 | The scheduler | 0.3 |
| The cache | 0.6 | Offers, pulls and the rest | 0.5 |
| One copy, and checksums | 0.3 | | |
| The search, HTTP and the rest | 1.0 | | |

The floor counts no cache, check for rot, search or wake-up. The chain's blocks are independent, so they could be hashed several at once, and wider AES instructions would halve the cipher.
That is 1.5 to 2 ms (reckoned), about what is missing. Go's library has neither, and we did not write cryptography in assembly.

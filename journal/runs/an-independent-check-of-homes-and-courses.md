# An independent check of homes, relays, caches and courses

All figures are measured, on real processes on loopback, on four cores or fewer. The checker had written none of the code. To repeat it, in a little over three minutes, as root:

    journal/runs/faults/run.sh PROGRAM SEED

## What it found

| | At cc757d87 or 9d5e1168 | Now |
|---|---|---|
| Wrong answer | A course that had been withdrawn and published again [got 410](../bugs/a-stale-withdrawal.md) from a lookup that began earlier. Found by reading, and then played in `courses.py`. | Mended in 76784466 |
| Refusal | On a disk that its owner had filled, a lab kept 1.7 GB of cache and refused the upload of a 64 MiB put. The cache heeded its floor only when it took a copy. | Mended in 9fff118c |
| 503 | Behind a cut, a reader that meets a rotten copy at the home is not sent to the laptop that has a sound one: 4, 4 and 1 of 6 gets in three runs. By reading, it leaves the home for the next, which knows of no copy. | Mended in 62901287, as a simulated story shows. `edges.py` now demands it too. |

## The main run

`mix.py` has twelve labs on three campuses, a campus with none, and thirteen laptops, of which two are private and one is a guest. Each campus has 200 Mbit/s inward. Clients make about 110 calls a second.
Blobs have 0 and 1 bytes, about 1 KiB, about one and two blocks, 2 MB, 12 MiB and 64 MiB. Gets race each steady put, and once a second a blob rots in every cache and two stores.
One lecturer publishes, reverts and withdraws, and races an assistant whose grant comes and goes.

Nineteen times a class opens a fresh blob. Its home or a holder is then killed, paused, rebooted, wiped, restored, cut off alone or with its campus, or rotted, or the blob is taken down.
In each run 15 to 18 of those faults came while the class still waited. No vouch or write-off was given. Only a call whose own node was down or paused is excused, and only from being whole and in time.

The table has the calls that each promise applied to. **None broke one.** `judge.py RECORD` catches a planted lie against each row.

| Promise | cc757d87, seed 1 | 9d5e1168, 2 | 0cdb9129, 1 | cde7d662, 3 |
|---|---|---|---|---|
| Right bytes, also in ranges | 11,326 | 11,186 | 11,312 | 11,713 |
| No body ends short | 11,290 | 11,125 | 11,277 | 11,665 |
| No false 404 | 13,952 | 13,777 | 14,005 | 14,649 |
| A receipt names three labs | 819 | 811 | 814 | 851 |
| Every acknowledged blob is served at the end | 783 | 768 | 777 | 810 |
| An answer in 10 s, plus the bytes at 100 Mbit/s | 17,246 | 17,004 | 17,259 | 18,055 |
| A status that the API allows | 17,016 | 16,798 | 17,043 | 17,819 |
| A blob gets 410 only after a takedown | 1,381 | 1,357 | 1,390 | 1,462 |
| No body begins over 0.5 s after its node knows of that | 1,377 | 1,377 | 1,381 | 1,448 |
| After 15 s no node in reach serves it, even from an old disk | 1,208 | 1,185 | 1,187 | 1,237 |
| No confirmed edition is superseded | 1,019 | 1,101 | 1,051 | 1,216 |
| A node never goes back | 1,053 | 1,140 | 1,100 | 1,254 |
| An edition's number has one key | 1,185 | 1,262 | 1,223 | 1,392 |
| A confirmed name gives the newest files, also by WebDAV and S3 | 915 | 1,072 | 1,017 | 1,103 |
| A withdrawn course is never confirmed | 355 | 305 | 318 | 318 |
| No course that stands is called withdrawn | 529 | 356 | 418 | 368 |
| A node that has said so serves only later editions | 346 | 449 | 395 | 452 |
| A former assistant publishes nothing | 14 | 12 | 12 | 14 |

At the end every blob had three sound copies, and no file on any disk had what was taken down. All but one of the 917 gets that got 503 were at a node that was cut off or stopped, or had been within three seconds.
From 17 to 86% of the blobs ended with over four durable copies, and one with nine. Why was not looked into.

## The other parts

These held on 0cdb9129 with seed 1, and on cde7d662 with seed 3.

| Part | Promise, and how it was tried |
|---|---|
| `power.py` | A receipt means synced. Five labs on ext4 lose all unsynced writes in a flood of small puts, four times a run. Every holder of 11,037 receipts had its copy before any node restarted. |
| `room.py` | A cache of 6 GB gives way to the machine's owner and to the store. |
| `secrecy.py` | No laptop of another campus learns of a read, and no laptop at all of a private one, even with every lab silent. A private node lends nothing. The laptops' memory is searched for the keys, which does find them at a home. |
| `edges.py` | Rot in a relay's or a reader's spool, or in a cached copy as it is sent, costs no answer. With every copy rotten a get says 503, and the rot is found. A campus that sleeps through a takedown serves none of it on waking. |
| `courses.py` | `publish` leaves three sound copies after a quarter of the parts have lost two copies or more. What was withdrawn or taken down opens by none of twelve addresses, also at a follower, and a withdrawn course not after its reboot with no network. In Chromium an allowed course reads neither the API nor another course, and puts nothing. |

## The checks that changed after they had failed

- `courses.py` twice counted no copy of one note. At first it took a note's key for its sum. Then it expected a second publisher to mend the first one's note. It now damages each publisher's own note, and demands its first bytes back.
- `edges.py` lets the open miss above pass, and prints it. The blobs that have not rotted must still be served.

## Not tried

Modified nodes that lie; delay or random loss on links; halls of over four readers; the scrub; a takedown of a body that a client is already receiving; what other campuses' labs learn; the public port; search beyond one withdrawal.

# A small get, from 3,000 a second to 20,000

Thirty-two clients that read blobs of 1 KiB from other nodes got 3,000 a second on eight cores, with a p99 of 203 ms. SeaweedFS gave 21,400 there, and Garage 16,000.
To match that, a get may cost 0.37 CPU-ms in all, of which the client takes about 0.05. A get from the node's own store, which is little but `net/http`, cost 0.11 to 0.15.

All figures are measured, with six keepers on eight pinned cores of a machine that was busy with other work. **The same build varied by half from run to run,**
so a step counts only where its own processor time, or a profile, shows it too. [The whole table](../runs/the-cost-of-each-call.md) is from an idle machine.

| Step, each on top of the last | Gets a second | CPU-ms, reader + keepers | What it shows by itself |
|---|---|---|---|
| At the start | 2,540 | 0.55 + 0.35 | |
| A busy caller's answered requests are forgotten | 8,620 | 0.39 + 0.27 | p99 from 208 to 8.6 ms. 404s from 335 to 2,340 a second, and none refused |
| [Fewer wake-ups](wake-ups.md), and sends outside the lock | 6,780, 6,810, against 4,860, 6,540 in turn | 0.48 + 0.30 | Little in a crowd. One client's get costs the keepers a quarter less |
| The body in the first answer, from one holder (the campus's work) | 8,850, 12,900 | 0.27 to 0.38 + 0.13 to 0.19 | Two datagrams for seven |
| A holder reads from the kernel's cache on the spot | 12,300 | 0.30 + 0.06 | The keepers' time falls to a third or a half |
| A small busy heap is collected less often | 10,900 | 0.34 + 0.06 | Within the noise. The collector's workers were 5% of the profile, and left its top |
| A full cache swaps few small copies | 10,700, 13,700 | 0.24 to 0.30 + 0.06 | The cache was 24% of the reader's time, and is 6% |
| Two entries into the lock, for four | 15,100, 18,300, against 9,800, 15,300 | 0.19 to 0.23 + 0.06 | |
| The first client in line makes the others' calls | 20,000, 19,900 | 0.18 + 0.05 | |
| A lab's uplink starts at 1 Gbit/s, so no answer falls back to a ticket; data on tmpfs | 27,400, 28,000 | 0.12 + 0.03 | Not taken apart |

## The cap on remembered requests

A callee kept each request with its reply for two seconds, and took 2,048 from one caller. That was meant to bound memory, and was a limit of 1,000 calls a second.

| Option | |
|---|---|
| Raise the cap | Only moves the cliff, and takes 25 MB at 10,000 answers a second. |
| Forget the oldest | The same as the next at high rates, with a queue for each caller. |
| **Forget a short reply at once, if its caller has used a quarter of its share** | Chosen. Keepers' calls were treated so already, and any request may be handled twice after a restart. |

A forgotten reply of two or three parts may be answered anew, and differently. So a body of several parts now ends with a checksum, and a caller that lacks part of a short reply repeats its request.
The cliff came back twice within the hour. A notice that gets no reply was never forgotten early, which gave 1,960 gets a second. And a reader's share of replies, 2 MiB/s, would have dropped its messages
at 2,000 enclosed bodies a second (reckoned). Such a body is charged to the transport's uplink instead, like any other.

A sealed message may now fill its datagram. Only a hello needs room for a certificate, and with 900 bytes a body of 1 KiB took two frames.

## Reading on the spot

A disk may hang, so every read went to a goroutine of its own, with a timer. For 1 KiB the hand-overs cost three times the read. Linux can promise not to wait: `openat2` with `RESOLVE_CACHED`, and `preadv2` with `RWF_NOWAIT`.
So a body of up to 32 KiB is tried that way first, under the lock, and hashed as always. Any failure leads to the usual read, which is what finds and reports rot. NFS and FUSE ask their servers on each open, and are left out.
A cache of small bodies in the node's own memory would serve on other systems too, but would be a second copy of the kernel's, and would hide rot. It was not built.

## The cache

To swap one small file for another took 100 to 300 µs on ext4, which is more than to fetch it. The writer was never idle, and used most of a core. A full cache now takes 200 copies of up to 16 KiB a second, after a burst of 2,000.
**This helps only once the cache is full,** which the benchmark's is. One that has room still writes all that it can. Admission on second sight, as in TinyLFU, would have left a manifest that was read once out of a full cache, and so out of reach offline.

## The one lock

It was held for two thirds of the time with half the cores idle, since each hand-over of a contended mutex wakes a thread. Sharding the protocols was never needed. Datagrams now leave after the lock is let go,
an enclosed body ends its get in the same entry that brought it, and clients' calls are combined: the first in line makes them all. It is again held for two thirds of the time, at three times the rate.

Letting datagrams join that line too gave 27,900 and 20,600 against 27,400 and 28,000. It is in 9d751c14, and was taken out.

## What is left

The reader allocates 13 KB a get, and no site has a tenth of that. `net/http` and its socket are a third of its time, the protocols a fifth, and the scheduler an eighth.

## Wrong guesses

- *The one goroutine on the socket.* It never filled a third of a core.
- *`os.Root`, which opens each folder on the way.* Under 1% of a put.

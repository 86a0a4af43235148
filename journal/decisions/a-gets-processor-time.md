# What a get of 2 MiB costs

**The problem.** Reader and holders spent 24 to 29 CPU-ms on a get, where reading, sealing, sending, opening and hashing it take 4.2. Sixteen clients got less than one, and at 100 Mbit/s a get woke its nodes 3,600 times.
The targets were 6.3 ms, and 765 gets a second. **Both are missed.**

All figures are measured, with six keepers and a reader on 8 cores, over loopback. The first two rows are three runs in turn on an idle machine. The others are one or two runs on pinned cores of a busy one, where a lone get's cost varied by half.

| Each adds to the last | One client: CPU-ms | 16 clients: a second | CPU-ms | Bytes sent | 100 Mbit/s: CPU-ms, wake-ups |
|---|---|---|---|---|---|
| cf50dd8 | 24-29 | 40-60 | 70-96 | x2.2-2.4 | 124-162; 2,900-3,900 |
| Whole blocks from one source, asks bounded by the socket's buffer, no hash at the holder, a batch measured as one | 12.3-13.6 | 220-290 | 13-16 | x1.00 | 112-121; 3,300-3,700 |
| The same on the busy machine | 12.1 | 319 | 12.8 | x1.00 | 92; 3,800 |
| Aligned writes, decrypting on four goroutines, naps | 7.5-11.2 | 334-400 | 10.5-12.5 | x1.00 | 49; 730 |
| Pulls sent outside the lock, for several blocks each | 9.9-11.6 | 448-470 | 10.0-10.2 | x1.00 | |

The changes within a row were not timed apart, except as follows.

- **No hash at the holder.** It remembers each block's state and CRC from when the body came, for the last 8 to 16 GB, and compares the CRCs before it sends. So rot is found before a byte leaves, at a tenth of the hash's 1.35 ms.
  An older or unread copy is hashed as before. To keep the states on disk would cover those, at the price of a second file for each copy. A client never shares a body that has only been compared so.
- **Aligned writes.** A new file of 2 MiB cost 1.5 CPU-ms in writes of 60 KiB, 1.0 in 64 KiB, and 0.7 to 0.8 in 256 KiB, forwards or backwards.
- **Naps.** The socket is read every 2 ms while single datagrams stream in. A sleep alone would not do, since Go's poller wakes for each datagram whether or not anybody waits. So it watches an epoll instance of ours, which can be muted.
- **Decrypting on four goroutines gained nothing** at first (319 against 334). The reader's lock was held for 70% of the time, half of that in sending pulls.

## Where the rest goes

From a profile of the reader with 16 clients, before the last row, at 8.2 CPU-ms: writing the cache 1.8; hashing and keeping the blocks 1.8; receiving, decrypting and asking 2.8, of which pulls were 0.7; HTTP 0.9; the scheduler 0.5.
Holders take 2.8, about equally for reading the file, sealing and sending.

The floor leaves out the cache's write, with which it is 6.0 of the 6.3 allowed. It also has every byte in the processor's cache, where sixteen bodies are not.
A full cache could turn new bodies away while it turns over quickly. That would help only a cache as small as the benchmark's, so it was not built. Four copies in memory could go, for about 0.7 ms (reckoned).

Sizes that were not tuned on, one run each: 64 KiB gave 6,000 gets a second with 16 clients, and 64 MiB 12 with four, at x1.01. An independent review had 2,300-2,800 (32 clients) and 5 for cf50dd8.

A new laptop's first get took 120 ms, since its pace doubled only every 40 ms. While it meets no queue at all that is now 10 ms, and the get took 68.

## Profiled again, after v0.3.0

One client's get took 10.6 CPU-ms, in one run on six cores of a busy machine, with the profiler on. The reader spent 1.8 on SHA-256, 1.1 on the cache, 1.0 on TCP to the client and 0.9 on decrypting.
The holders spent 1.2 on sealing and 1.0 in system calls. No function of ours took 1% by itself, so nothing was tried.

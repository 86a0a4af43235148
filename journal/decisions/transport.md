# Moving a body in the wire's own time

**Problem.** A typical body needs 120 ms of a laptop's link, and the slowest 1% of gets are what counts. With TLS over TCP from one source
(`v0.1.0`), first reads on the audit's afternoon took 239 ms at p50 and 1,812 at p99, where the floor is 123 and 618. At 1% loss only 86% of gets
came within 2 s. The time goes on three things, none of them bandwidth: handshakes, slow start, and Cubic taking a bad radio for congestion.

## The options

2 MB at 60 ms and 100 Mbit/s, median of 30 in ms; the floor is 220. docs/benchmarks.md has the rest, and the commands.

| | No loss | 1% | 5% | Why not |
|---|---|---|---|---|
| TCP, Cubic (no TLS, which adds 60) | 580 | over 5,000 | over 5,000 | |
| Six connections | 427 | 1,361 | 4,067 | Six shares of a campus uplink, and still late |
| BBR | 596 | 792 | 1,024 | The sender must be Linux, and allowed to choose it |
| BBR, three connections | 502 | 658 | 909 | The best of TCP is still 2.3 to 4 times the floor |
| QUIC (the design study's figures, not rerun) | | 3,800; six: 730 | | quic-go has Reno only |
| **Pull over UDP** | **229** | **290** | **291** | We must do congestion control ourselves |

TCP also cannot reach a guest, whose puts the holders must pull. Both transports were built behind one interface. The loser is
"transport: add the UDP socket, and move bodies over TLS from one source at a time" (6fe643b), and was removed by
"bulk: move bodies by pull over UDP, and remove the transfer over TLS" (9d1f425). The price: `v0.1.0` cannot exchange bodies with later
versions, and a network that blocks UDP has no fallback (its gossip had none before).

On the full afternoon, on an 8-core VM, first reads went from 239 / 1,812 ms to **121 / 693** (floor 123 / 603), at 0.82 network bytes a byte.
Below the floor is possible because it assumes another campus, and many reads come from the reader's own.

## Why it is fast, and what of that survives at 60,000 nodes

- **The ticket is the key,** so the first byte comes one round trip after the offer, from a stranger too.
- **The rate is remembered for the node's own link, not for a peer.** In a large network no peer is met twice, but the bottleneck is nearly
  always the same access link. The source's half of that knowledge travels in the ticket.
- **The reader decides everything,** chunk by chunk. Several sources, failover, hedging and retransmission are then one rule: ask whoever would answer first.

None of these keeps state for a peer, so none depends on the fleet's size. What does not survive is outside the transport: at 120 nodes a
reader knows the holders without a lookup, and often finds one on its own campus, of 8 rather than 40.

## Congestion control: what was tried

The rule wanted was "take what is idle; where there is a queue, be Cubic". Delay alone is starved by TCP, and loss alone dies on wireless.
Figures marked *sim* come from the simulated links of `internal/transport/pull`; the others are beside the kernel's TCP, on a shared machine, one run each.

| Trouble | Change | Result |
|---|---|---|
| Twelve readers at one laptop: each took the queue that it found for distance, and added its own | The source adds the queue that stood when a reader began | *sim* longest queue 42 → 9 ms |
| Beside Cubic in a 200 ms buffer the pace yielded, saw a lower rate, and yielded again | Stop draining a queue that outlasts a second; lower the peak for delay only if under half of it arrives | 1.3 → 30 Mbit/s |
| Three sources took 85 Mbit/s and left Cubic 10 | Let the reader, too, subtract the queue that stood before | 61 : 34, but 2 MB bodies fell from 18 to 6 Mbit/s, where Cubic's get 17. **Reverted** |
| The same | Divide growth by the square of the number of windows | *sim* TCP's share 0.21 → 0.23. Kept, but it was not the cause |
| The same | A loss on one stream cuts its siblings | *sim* 0.18 → 0.17. **Reverted** |
| The same. A trace showed cuts of 3%: a base that includes a full buffer makes any window look harmless | Cut in full once a window has overflowed | *sim* 0.18 → 0.22 |
| The same | Stay wary of an overflow for 64 rounds, not 16 | *sim* 0.28, but 22 : 73 and 21 : 75 on the kernel against 16 : 79 and 25 : 70. Noise. **Reverted** |

So this is unsolved: very large bodies from three sources behind one bottleneck take three to five times TCP's share. A transfer that starts in a
standing queue cannot know the empty path's round trip. Remembering the least round trip to each campus is the next thing to try.

## A busy machine looked like a busy network

The first audit ran while the machine's load was 116, and first reads took 373 / 6,507 ms. It was tempting to blame the machine. But students'
laptops are busy too, so the simulation got processes that wait 10 ms for a core on average. Mean time for 2 MB, *sim*, each row adding to the last:

| | At 2 ms | At 40 ms |
|---|---|---|
| As it was | 1,009 | 720 |
| Take the kernel's arrival stamps, so that waiting is not counted as queue | 1,332 | 901 |
| Let the window cover time spent inside the two machines | 1,279 | 887 |
| Let a pacer make good 20 ms, not 4 | 1,761 | 425 |
| Shrink an idle window by 30% a round at most | 674 | 408 |
| Ask again while a backlog is being read, not only on the timer | 389 | 357 |
| Cover only the waiting that was measured; shrink by 10% at most | 354 | 325 |

The guess that the stamps would cure it was wrong: alone they made it worse. The next audit, at a load of 35 and with its router 26 ms behind, gave
192 / 1,049 ms. (Both were the afternoon's first 60 s.) A third, with the router 74 ms behind, was invalid: 77% of gets in time.
Only Linux gives the stamps; elsewhere a busy machine will still slow down more than it needs to.

## Repair that never sped up

A fresh keeper repaired at 2 MB/s on any link. Repair took half of the gauge's pace, the pace was twice the peak, and the peak was the best rate
seen: a fixed point, which only a client's fetch could leave. Now repair takes half of the *peak*, and has the whole pace for 250 ms in every 4 s,
and for as long as the peak rises. With 32 fetches at once (`go test ./internal/transport/bulk -run ExperimentRepair -repair -v`, and `pull/repair_test.go`):

| | Before | After |
|---|---|---|
| 2 MB bodies, measured on loopback | 2.0 MB/s | 653 MB/s |
| 64-byte bodies, measured on loopback | 1,711 a second | 34,166 |
| 2 MB bodies, 1 Gbit/s at 2 or 60 ms, *sim* | 1 MB/s finished | 64 MB/s |
| A client's 8 MB from a laptop that serves 32 repairs, *sim*; the floor is 660 ms | 2,050 ms | 800 |
| A client's 8 MB at a laptop that fetches 32 repairs, *sim* | 846 ms | 780 |

The last two were bugs of their own: each repair had its own small share, and 32 small shares are a large one.
Tried first: the whole pace until a queue shows. Streams that start in a queue take it for distance, so it never showed, and repair took 90% of the link.
With no cap at all the machine's owner would have nothing but the windows' manners, which have the same blind spot.

## Smaller things

- **Throughput** first measured 38 to 72% of `http.FileServer`'s, with the server's core a third idle. The experiment was at fault: it used one
  ticket throughout, which went on advertising a new node's 32 Mbit/s. With a fresh ticket for each fetch it is 88% or more.
- **Forward error correction was not built.** Loss costs one more round trip at the tail, 60 ms of 290 above, and the same at 5% as at 1% because the
  last chunks are asked for twice. Parity could save that, but the nearest of four holders is seldom so far away.
- **Small bodies overtake large ones** less than was hoped: 1 MB behind an 8 MB fetch took 174 ms (*sim*), against a floor of 100 and 180 for even shares.
  What the large one has in flight fills the small one's window.
- **A first transfer on a very slow link overshoots:** 1.36 bytes a byte at 1 Mbit/s, and 1.15 at 10 (*sim*). Starting lower would cost every new laptop a round trip or two.

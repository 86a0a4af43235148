# The boot of 60,000 real nodes

**The question.** Twice, over half of the partitions of 60,000 real nodes never got a history. Leaders now [fetch it](../decisions/fetching-a-history.md), which works in the simulator and on [6,000 real nodes](homes-on-6000.md).
But 6,000 always booted, and the simulator charges nothing for processors. Does the full fleet take puts 30 s after its last start, and give 404s? Only the first four minutes are played.

**It boots** (measured, once, at 796c6b40). The phases were `boot`, `fill` and a minute of `calm` from `consortium-60000`, on 200 VMs set up as for 6,000 nodes. It cost 221 core-hours, of which 100 went on starting the VMs.

| | cf50dd8 | Now |
|---|---|---|
| Sampled partitions that refuse puts | 56% to the end | None from 15 s on, of those that 20 labs lead |
| Puts taken from 30 s after the last start | 20% | 99.82% of 900,000 |
| Absent keys that get 404 | 4.5% | 99.7% |
| Gets in 2 s, at 30,000 a second, without churn | 99.3% | 99.998% of 1,764,554 |
| First reads, p50 / p99 ms | 115 at the median, with no classes | 9 / 177 |
| Hosts busy under that load | 60% | 31% |
| One ring, in rounds after the last start | 3.5 | 3.3 |

No answer was wrong or late. Nothing was read back, and no failure was played. Five VMs that were 74 to 87% busy in the fill refused over two thirds of the 1,649 puts that failed.

**It failed on upkeep.** The worst minute was 75,237 B/s in the boot, 17,159 in the fill and 8,266 in the minute after it. In that minute the sampled labs averaged 3,500 B/s: 2,154 for storage, 385 for the roster and 360 for the keepers' view.
The ring was also wrong somewhere in 11 of the last 111 seconds, which is just inside the lab's limit.

**A lab's processor** was 2% of a core under the gets. System calls had 27% of that, and answering handshakes 21%, at 16 handshakes a second.

**For the next run.** A whole run's digest has 400 KB a host, so gather them a site at a time.

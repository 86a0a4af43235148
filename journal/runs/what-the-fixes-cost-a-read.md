# What the fixes cost a first read

The audit's `afternoon` was run at 7103b56 and at 7cf31c4 in turn, three times each, on a machine of 32 cores that ran nothing else. It has 120 real nodes, blobs of 2 MB and 4% churn a minute.
Its phases were cut to three tenths, so each run had some 4,100 first reads and 111 puts. Every run passed, with every get in time. The audit called itself overloaded only while it set up.

| Median (range) | 7103b56 | 7cf31c4 |
|---|---|---|
| First reads, p50, ms | 125 (124 to 125) | 124 (122 to 125) |
| First reads, p99, ms | 698 (694 to 699) | 689 (687 to 694) |
| Puts, p50, ms | 454 (438 to 455) | 455 (447 to 455) |
| Most upkeep of a node in the calm, B/s | 1,759 (1,748 to 1,895) | 1,920 (1,747 to 2,138) |

So no cost to reads or puts shows in this workload. It has no mass failure and no overload, which is where the fixes wait or refuse.

The same was done again with d15aa79c, which has all the fixes. Every run passed, with every get in time.

| Median (range) | 7103b56 | d15aa79c |
|---|---|---|
| First reads, p50, ms | 125 (123 to 128) | 125 (125 to 126) |
| First reads, p99, ms | 696 (687 to 698) | 698 (696 to 699) |
| Puts, p50, ms | 460 (452 to 464) | 436 (426 to 441) |
| Puts, p99, ms | 1,135 (1,026 to 1,188) | 1,168 (1,105 to 1,186) |
| Most upkeep of a node in the calm, B/s | 1,712 (1,569 to 1,715) | 1,716 (1,681 to 1,743) |

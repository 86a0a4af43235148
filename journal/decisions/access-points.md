# Gets on a crowded access point

**The problem.** `eduroam` allows first reads a p99 of 2.5 times the floor. With homes it stood at 2.40 over 80 s, and 2.43 at full length. Sorting the slow gets by their kind of node, and by what else their campus moved meanwhile, showed two causes. All figures are measured, one run each.

## Laptops without UDP

Their gets of over 1 MB, from a lab on the same campus through an idle access point, as multiples of the floor. With UDP the median is 1.07.

| Tunnel | p50 | p90 |
|---|---|---|
| Cubic, and a queue of 64 KiB | 2.94 | 6.57 |
| BBR alone | 2.04 | 3.35 |
| A queue of 256 KiB alone | 2.56 | 3.90 |
| **Both** | **1.18** | 1.88 |
| Both, and writes of 32 KiB in place of 4 | 1.19 | 1.93 |

Cubic takes Wi-Fi's stray losses for congestion. The likely reason for the second gain is that the short queue overflowed while TCP repaired a loss, so that the transfer inside backed off too. Where the system has no BBR, the third row holds.

## A full access point

The rest of the tail was gets of 3 to 8 MB in cells that were full. An even share lets every newcomer slow a large get down. Service in turn has the shorter tail, and laptops cannot agree on turns.
But each knows its own age. So a laptop's window for its campus has a floor that grows for as long as it has been busy. It ends after 3 s, or at an overflow, so a long download keeps to TCP's share.

| First reads, ms | p50 | p90 | p99 |
|---|---|---|---|
| 80 s, side by side: even shares | 181 | 524 | 1,397 |
| With seniority | 185 | 524 | 1,145 |
| Full length: even shares | 185 | 549 | 1,607 |
| With seniority, twice | 197, 197 | 589, 602 | 1,284, 1,289 |

The median pays 2 to 6%, and the tail gains a fifth. It is not used between campuses: the homes of a bell all begin together, so it would only lengthen their queue (reckoned).

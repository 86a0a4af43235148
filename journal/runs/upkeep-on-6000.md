# Upkeep on 6,000 real nodes

**The question.** Which nodes pass the limit on upkeep, and on what? [The last run](homes-on-6000.md) had spikes that no simulation shows, on labs that were not sampled. Now every lab's counters are kept.
A view of keepers is full only from some thousands of nodes on, which is more than one machine carries. The scenario is `consortium-60000`, with a shorter churn and calm, and no reading back.

**The run** (measured, once, at 01c1dadf, on 20 VMs of eight cores; 41 core-hours). Strangers already tapped before a handshake, but changes of lists could still overdraw the account.

| Phase | Worst minute, B/s | At 5e61a2c7 | Labs over 5,000, of 600 | Labs' mean | The worst lab's largest parts, B/s |
|---|---|---|---|---|---|
| Boot | 13,835 | 22,599 | 191 | 4,560 | Keepers' view 3,310, roster 3,181, lists 2,395 |
| Fill | 5,881 | 6,783 | 25 | 3,703 | Lists 2,169 |
| Calm | 3,383 | | 0 | 1,731 | |
| Campus lost | 4,210 | 5,734 | 0 | 3,019 | |
| Campus back | 9,044 | 16,651 | 120, as many as had rebooted | 3,438 | Roster 3,719, keepers' view 1,992 |
| Split | 10,172 | 22,357 | 282 | 4,577 | Lists 4,008, keepers' view 1,984 |
| Healed | 7,286 | 15,985 | 232 | 3,905 | Holders 2,435, lists 1,363 |
| Labs restart | 8,060 | 13,052 | 471 | 7,039 | Holders 2,778, keepers' view 1,521, roster 1,185 |

The lone spikes are gone. What is left is broad: most labs pass the limit together, by the sum of four or five parts that each seem modest.
The calm here came only a minute after 90,000 puts, and had 30 a second, so it is not the idle calm of the simulated figure.

No answer was wrong or late. As the campus came back 99.88% of gets were in time, against 99.9%: its four VMs started 300 processes each at once, and those refused gets as overloaded.

![The run over time](upkeep-on-6000.svg)

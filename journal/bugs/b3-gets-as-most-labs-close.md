# B3, in part: gets missed their time as most labs closed (open)

**How it showed.** When nine lab machines in ten closed at once, 2 to 15% of the gets with a copy in reach failed in the next seconds (simulated). Found by an independent review of 7103b56.

**Cause.** Nothing crowded them out. A get asked the eight keepers that rank first, in a list that may be old or short, and spent the budget for extra work on repeats to them. It could then not afford the quorum read
that would have found the one keeper left. For a second opinion on the list it asked keepers, who were dead too.

**Fix.** A get that has had no answer looks the list up itself, since the ring of laptops is still there. After 700 ms it asks the whole list, eight at a time. Only the four likeliest are asked more than twice.

| Simulated: 60 nodes, some 90 further gets for each seed | Misses for each seed |
|---|---|
| Before | 2.8 |
| With the lookup | 1.2 |
| And the whole list | 0.8 |
| And no third try to anybody | 0.4, but a get no longer outlasted 300 ms of silence on its own link. The four likeliest got their tries back. |

**Tests.** `TestAGetFindsTheLastKeeperThoughItRanksLow`. `TestGetsStayInTimeAsMostLabsClose` still misses 99% on some seeds, above all where only one or two labs are left, so it stays an expected failure, with a bound.

**Cost.** A get whose keepers are all silent makes up to 16 calls and a lookup more, out of the same budget.

**Still open: busy hosts and uplinks.** There the misses are gets that the door turns away, since a mass failure adds more than the 30% that the hosts have to spare. The syncs of repair, reports and gossip take about a third each of that.
[Cheaper changes of keepers](b2-cheaper-changes.md) have helped: see its last table. `TestGetsStayInTimeOnBusyHostsAsAFifthIsLost` is expected to fail.

**Since then,** [fewer changes of keepers](b2-work-that-can-wait.md) leave more to gets, and 99% is still missed. Gets in time in `busy-hosts`, simulated:

| | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|
| Before (three seeds) | 64 to 95% | 59 to 81% | 61 to 81% | 53 to 73% |
| After (six) | 76 to 97% | 63 to 91% | 75 to 93% | 72 to 99% |

On two of those six, and on none of the three, one ring took over 20 rounds as the fifth returned. That is not traced.

**Three more attempts, of which none was kept.** Nearly every miss is a get that the door turned away. After a failure the work stands at 1.3 to 1.4 times the calm's, where 1.43 is all that the hosts have (one seed).
No one cause stands out: syncs, the ring, histories and heartbeats each add up to 0.3 ms a second to a node's 1.8. Gets in time in `busy-hosts`, simulated on the same four seeds:

| | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|
| As it is | 77 to 97% | 53 to 93% | 76 to 95% | 74 to 91% |
| Background work yields from a lag of 50 ms, where the door does, and not from 100 | 78 to 98% | 69 to 96% | 72 to 92% | 67 to 90% |
| Its window halves with each 4 ms of lag, and not each 10 | 81 to 96% | 71 to 89% | 79 to 87% | 78 to 92% |
| The door refuses no gets below 125 ms, and not 50 | 83 to 97% | 75 to 92% | 81 to 94% | 82 to 87% |

None reaches 99% in any of those phases on any seed. The first two would slow repair, and the third lets a longer lag stand. Their gains lie within what the seeds differ by.

**No regression shows.** On real processes `busy-hosts` was worse at [seed 203](../runs/check-seed-203.md) (146db3c) than at 201 (a62d44f). In the simulated trial, on the same four seeds and over those four phases,
a mean of 73.5% of gets are in time at 7103b56, 72.9% at a62d44f, 73.5% at 146db3c and 84.2% now. The real scenario sets its own load at each run, and was not played again.

**Puts on starved processors.** [One check](../runs/check-seed-202.md) saw calm networks refuse most puts while their host withheld half of its time. The door's rules are as at a62d44f.
With three networks of 24 side by side on one core, of which two thirds was withheld, a62d44f refused 8% of puts, 146db3c 15% and this version 9% (measured once, and the three did not overlap fully).
With two cores, half withheld, none refused any. So no regression was shown. One weakness stays, by reading: once a lag of 250 ms has begun an overload, puts are refused for as long as the lag stays over 50 ms, whatever causes it.

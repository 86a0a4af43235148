# Upkeep with blocks, receipts and the roster on disk

B/s in the worst node's worst minute, simulated on seed 1, with 400 copies a lab on five campuses. "Before" is 854f7b1f. "After" also has one list for a block of keepers, so these are the gains of all the changes together.
In brackets is the median lab. No answer was wrong.

| `shocks`, 1,200 nodes | Before | After |
|---|---|---|
| Cold start | **5,791** (3,025) | 4,471 (2,098) |
| Restart with full stores | **5,726** (4,831) | **5,740** (3,924) |
| A crowd | 3,422 (2,075) | 3,042 (1,980) |
| A fifth is lost | 4,614 (3,565) | 4,107 (2,930) |
| It returns | **5,314** (3,295) | 4,895 (2,908) |
| A split | **8,526** (4,267) | **5,252** (3,553) |
| It heals | **10,213** (4,948) | **5,798** (3,849) |
| Every lab reboots, and a vouch | **18,682** (9,166) | **11,078** (6,449) |

`consortium` with 600 nodes now misses in its restart (5,067) and its split (5,010). `first-day` with 3,000 nodes takes **7,840**, where v0.3.1 took 10,663. The ring is half of that, at the third node to start.

Once [taken records were brought again](../bugs/brought-records-died-with-their-taker.md), at 93d966bf, the reboot took **11,967,** and the crowd, the lost fifth, its return, the split and the heal were as above.

**The reboot is still far over.** It comes a minute after the heal, so holders still have records to publish and copies to tell of, and have lost their lists of those.
The mean lab spends 1,840 on holders, 1,130 on lookups, 990 on the keepers' view, 940 on the ring, 860 on lists and 470 mostly on offers of records. Of all that, 2,500 opens sessions.
The busiest spends 3,040 on lookups and 1,600 on offers. Those lookups are [holders' searches for their partners](../decisions/less-said-in-a-failure.md).

**On real processes,** measured once each on a busy machine:

- 36 labs, half of them v0.3.1, took 1,500 puts, a reboot of all and a vouch. 404s were back at once, and every blob was read and had four copies.
- Forty labs with no blobs kept the limit through a lost campus, a split, a heal and a restart of all, by the kernel's count.
- With 20 clones of one lab's image, every answer was right, but the busiest of 23 other labs took **2,600 to 6,100** in five spans of 15 s. In a later run it took 2,700 to 5,300, and 4,730 in the worst four. Two thirds were that one lab's pulls of records and its configurations, and the overlay was calm.

**Storms.** Of 300 fresh ones before blocks, one was late. Of 300 with blocks, five were: three with a blocked leader, and two whose traffic did not die down. None broke a promise of safety.
One of the three passes since fcd6ca80, and the other two were not played again.

**Not run:** 6,000 nodes, which takes about an hour of one core, `rehearse large-campuses`, and any large fleet of real processes.

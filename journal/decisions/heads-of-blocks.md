# While a fleet grows, heads change lists a block at a time

Heads have since been deleted: [a block of keepers now shares one list](blocks-of-keepers.md) at all times.

**The problem.** In a boot every leader changed its list again and again, and each old member was called by every leader that had come since. The worst minute was 22,599 B/s among 6,000 real nodes, and 75,237 among 60,000 (measured).
Other figures are simulated, on one seed, while the gossip was being changed too.

**The roofline** (reckoned). A keeper is in 24 lists. An exchange costs each end about 300 bytes, and a change takes about two and a half with each member. So one change of every list costs a keeper 35 KB.
When the fleet grows by *g* between changes, a member answers 24*g* leaders. That is least at *g* = e, and twentyfold growth then costs 200 KB without handshakes, however it is timed. Only fewer lists help.

| Option | Verdict |
|---|---|
| Ration the changes | The founder could answer 150 leaders a minute, of 6,000 (reckoned). |
| Split the founder's one vote among ever more keepers | Cheapest, but any of them that reboots costs a vouch, and it does nothing for a pilot that grows. |
| Blocks for good | [Built before](blocks.md), and it broke storms. Failures need only one change anyway. |
| Old members appoint the heads | A new message, and two triggers that must agree. |
| **Blocks only while keepers multiply, with heads that appoint themselves** | Chosen. No message and no rule of quorums changed. The rules were four. |

## What it gains

| | Before | After |
|---|---|---|
| Labs that start over 90 s: a keeper's reports in the first minute (400 labs before, 300 after) | 95 KB | 23 to 34 KB |
| The worst minute there | 12,856 B/s | 7,600 to 8,314 |
| `drafted`, 600 nodes: a keeper's reports | 270 KB | 140 to 170 KB |
| 6,000 real nodes: the boot's worst minute, with cheaper gossip too (measured) | 22,599 | 13,486, of which lists had 2,395 |
| There, storage's mean on a lab: 20 early ones before, all 600 after (measured) | 3,772 B/s | 713 |

**A boot still passes the limit.** A head pays 60 to 100 KB for its block, an early keeper is often a head twice, and its gossip takes 200 KB or more.
It also added some 600 lines, where fewer were wanted.

## What went wrong on the way

| Fault | Mend |
|---|---|
| Newcomers without a view were left out of a list, and each brought about another change | One that lacks few keys is taken in at once |
| A head that was overtaken left its proposal unopened, and the next took that for another's work | A block is judged by its oldest configuration |
| Keepers that had found only a few others proposed overlapping lists. One history had 17 | In a crowd, a new keeper first waits for its view |
| A heal and a restart looked like growth. One head spent 857 KB | Those who return are no newcomers, and a block has at most eight runs |
| **Any member that may store could list a small network's keys,** as a possible head | Only while keepers multiply, and in a network of a full list or more |
| A pilot of eleven labs was replaced as soon as the list was full, and then again. `roll-out` with 70 labs took 6,021 to 9,707 B/s on five seeds | It stays while most of it is on the list: 5,338 to 6,306. Only among labs: in `young` one seed of three rose from 5,674 to 9,282, which was not traced. And only if it bears three deaths: a pilot of eight that stayed lost its 404s on three seeds of three |
| New laptops waited longer for labs, and so were drafted just as the first puts came | Only while they see fewer than three labs |
| Keepers that had not yet been told a history believed a forged one | [A witness can veto it](../bugs/two-empty-witnesses.md) |

**The price.** For some ten seconds after growth, or longer where there is no room, a list's last keepers are not its members. Meanwhile a keeper may speak of a whole block, and list the keys of one.

## What is still missed

- `rush` with 6,000 nodes took all puts after 10 s and gave all 404s after 60, and its worst minute fell from about 100,000 B/s to 12,531. But 100 partitions had no configuration after 10 s, and some none until 30 s.
  Two likely causes were then mended, and it passes with 1,500. It was not run again with 6,000.
- `drafted` with 600 nodes passed on four seeds while changes could still overdraw the account. It now misses on all four: on two, 197 and 523 partitions have no configuration after 10 s, one refuses a put, and three give 98.5 to 99.6% of their 404s.

[A later run](../runs/boots-and-upkeep-before-the-release.md) has both again.

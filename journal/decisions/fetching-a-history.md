# A leader fetches the history that it lacks

**The problem** is in [why the founder stopped](../bugs/why-the-founder-stopped.md): a few members owed a history to thousands of leaders, and a leader that had none did not ask.

| Option | Verdict (reckoned, unless it has a figure) |
|---|---|
| Mend the founder's line of reports | 12.4% of the partitions were left, in place of 14.3% (simulated). One node's calls would still grow with the fleet. |
| Let any leader begin from the founding record | Two sides of a cut, or a list of emptied disks, would each begin, and deny the other's blobs. Somebody who can know must say that nothing came before. |
| Name the founder in the record, and ask it | `authority found` runs before the node has a credential, a disk or a run, so it cannot sign those. And the founder is one holder among others: it may be dead, and it forgets after a day. |
| Walk the ring, or ask at random | The holders may be twelve laptops that no longer keep, among 60,000. |
| **Notices at fixed places of the ring** | Chosen. Each side starts a bounded number of calls, whoever holds the history and whenever the fleet grows. |

So nothing was added to the founding record. A notice is only an address. The history comes by the ordinary exchange, records first, and is believed by the ordinary rules, so no 404 rests on anything new.
The founder's own push, which the ceiling did not hold, is gone. Any member that is off its list still reports when it has room, since a leader with a stale history does not know that it should ask.

## What each step gains

Simulated, 1% loss, seed 1. `first-day` has 3,000 nodes, started in 4.5 s. Partitions are of 65,536.

| `first-day` | No configuration after 10 s | Puts then | 404s after 60 s |
|---|---|---|---|
| cf50dd8 | 38,034 | 71.3% | 77.1% |
| Notices, each for all between a poster's first partition and its last | 17,576 | 92.6% | 87.2% |
| Notices only for what the poster has a history of | 29 | 98.9% | 97.9% |
| And a new laptop that has found no keeper waits 20 s to be drafted | 0 | 98.6% | 100% |
| And a lookup passes over an owner that has no list yet, with the first two mends below. Seeds 1 to 3 | **0** | **100%** | **100%** |
| All that, but no leader fetches | 41,150 | 55.0% | 21.5% |
| All that, but laptops are drafted as before. Seeds 1; 2 | 65; 0 | 100%; 99.8% | 100%; 98.8% |

**Why half of the laptops were drafted.** Each had found no keeper after three seconds, and took the fleet for the 50 nodes in its table. So the fleet that was to draft its laptops no longer does. With the draft left in, the goal is narrowly missed, as the last row shows.

`rush` with 6,000 keepers then showed three more faults.

| Partitions that refuse puts after 10 s | The fault, and its mend |
|---|---|
| 97 | A report that was cut short while the leader led more did not cover its present span, and so counted as agreeing for a minute. It is asked for again. Also, a list that has outrun its configuration no longer waits for room to replace it. |
| 14, then 11 | Two leaders had looked for the founder in the fleet's second second, in vain, and then paused for 40 s. My first mend judged at the miss, when their views still seemed whole. It now judges at each round. |
| **0** | All puts were taken after 10 s, and all 404s given after 60. |

`roll-out` passes with 1,000 labs. With 600 it passes at cf50dd8 too.

**Two boards for each block.** With one, a story failed: posters looked the board up through a laptop with an old list, while the leaders near it went by their own views.

## Under the one account

Every change of a list now [asks for room](when-lists-change.md), which brought three more faults to light. The new trial `drafted` has half of the laptops keep for ten seconds, as in the real run. They resign just as it counts.
With 1,500 nodes, on seeds 1 to 3:

| Step | No configuration after 5 s | After 10 s | Refusing then |
|---|---|---|---|
| At first (seed 1) | 12,767 | 2,002 | 787 |
| A follower that only lacks a view is asked again after 0.4 s, not 5 | 11,139 to 28,254 | 300; 30; 830 | 0; 21; 13 |
| A new keeper hears its leaders before it has a view. It had refused 120 calls a minute, and now 20 | 21,156 to 22,844 | 150; 53; 210 | 146; 0; 149 |
| A founding leader keeps what is now a newcomer's, who leads nothing for up to 5 s. With it, fewer rounds | 6,010 to 7,311 | **0; 0; 108** | **0** |

The 108 had a first and a second keeper that did not yet know that they lead. Of the puts from 10 s on, 99.6 to 99.8% were taken, and after 60 s all 404s were given. **So that goal is still narrowly missed.**
`rush` with 6,000 keepers passed on seed 1 before the last step, and on seed 2 after it, when none was in doubt from 5 s on. The founder's worst minute was 96 and 100 KB/s.

Members used to post a notice whenever they guessed that they were left behind. While changes waited, that put 11 KB/s of lookups on whoever owned a board's place. A member now looks at the true list first, in a fleet of any size.

## What is left

- Each new leader must still hear from the old members, so their work grows with the fleet. In `rush` the founder's worst minute is 84 KB/s, and a quarter of all minutes pass 5 KB/s.
  A tree of interim configurations would bound that, at two or three seconds a level.
- The simulator charged nothing for processors here, and this has not been run on many real machines. A member reads only the 193 runs around each report now, where it searched one for every leader.
- An empty leader asks three boards a minute for ever, so a large network that nobody has founded loads two of its keepers.

With two boards, `rush` with 6,000 keepers passed on seed 2 as well. Its worst minute was 105 KB/s.

**Notices at first cost a small fleet too much.** In `young`, with 70 laptops, they took one board's keeper to 11.3 KB/s.

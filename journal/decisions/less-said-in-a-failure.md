# Who sends what in a split and a restart

**The problem.** No failure may take over twice the calm's datagrams. Among 6,000 real nodes a split took 4.3 times, a restart of all labs 4.7, a campus's return 2.3 and a heal 2.04. **All but the heal are still over.**

We counted each datagram by its kind, each try of the ring's by its reason, and each lookup by its caller ([the patch](less-said-in-a-failure-census.patch)).
Figures are simulated unless they say otherwise: `consortium-after-waves` with 1,000 nodes on eight campuses, cut in halves, on one seed. They are datagrams or messages for each node and second, in the worst 15 s.

## What the counts showed

- **The ring's requests in a split are no lookups.** Each of a node's twelve lost neighbours was asked five to eight times, though a notice had named it.
- **Each loss brought a calm exchange forward, twice.** That was 23 extra sweeps of the living.
- **One silent finger had all fingers asked,** since no other answer had come within its 750 ms.
- **A get of an absent key cost 175 requests and nine lookups in a split.** Gets of keys that were put beyond the cut do the same, and are more than the absent ones.
- **A restart is mostly handshakes,** and then gets that find nobody. Taking neighbours from disk, which we had meant to try, was there already.
- **The lookups after a reboot or a heal are holders'.** Of 4,000 searches from the split on in `trial shocks --nodes 600 --copies 400 --campuses 5`, 99% were for a partner beyond the view. After the reboot the mean lab now spends 217 B/s on lookups.

## The changes

Each row has the count of its own kind, from runs in which several were changed together.

| Change | Before | After |
|---|---|---|
| A neighbour that a notice has named gets its first and its last try. It has as long to answer, and the two nearest still get all | 2.6 | 1.1 |
| Losses bring one calm exchange forward in a second | 1.5 | 0.7 |
| A member's silent finger has no other asked | 0.5 | None |
| With three neighbours silent, other members' middle tries only count | 1.0 | 0.4 |
| A large ring's nodes tap their lost peers up to four times less often: all taps | 1.8 | 1.4 |
| A quorum read with six keepers silent looks nobody up, and is not repeated: its lookups | 0.08 | None |
| … its requests | 1.9 | 1.4 |
| A restarted keeper names remembered addresses for 10 s: readers' searches for holders | 0.03 | None |
| [A lab keeps its sessions](sessions-outlive-a-restart.md) | | |

| Times the calm's datagrams | Before | After |
|---|---|---|
| A split | 3.85 | **3.2** |
| All labs restart, and come back over four seconds | 3.3 | **2.3** |
| … over one second, beside a calm that is still busy with the boot | 2.5 | 1.96 |
| A campus is lost; it returns | Not run | 1.6; 1.75 |
| The ring is right on each side of the split, rounds | 5 | 5 |

Measured once each among 6,000 real nodes. The second run has these changes but for the remembered addresses, and many to storage besides. It lost 12 to 18% of its processor time to other tenants.

| Times the calm's datagrams | b0df8154 | Later |
|---|---|---|
| A campus returns | 2.3 | **2.09** |
| A split | 4.3 | **3.47** |
| It heals | 2.04 | 1.73 |
| All labs restart | 4.7 | **2.54** |

**The price.** A read in a cut no longer finds a member that has left the list, which might have completed its quorum. That is a 503 for a 404.
Of the split's gets in reach, 99.75% were in time before, and 99.6% and 99.4% in two runs after. We traced one of those. Its misses were of blobs whose record names three holders beyond the cut, while an older copy lies far off the list, unrecorded. No code looks there, before or after.

## What failed

- **Giving a read's search up after two misses** saved a third of its lookups, and the budget then paid for a second read.
- **Tapping up to sixteen times less often, in place of four,** took 4.5% off a campus's return among 2,100 nodes. But a split of 2,500 then healed in 1.75 rounds for 0.75.
- A node that had lost a notice kept a dead neighbour for over 12 s, on one seed in twenty. A node that is short of room distrusted every summary for four rounds. It now does only if that lacks several members.

## What is left

The calm has 7.9, so a failure may add as much. The split adds 17:

| | |
|---|---|
| The ring and the fingers, with their notices, taps and handshakes | 8 |
| Heartbeats to holders that are cut off, four tries each | 2 |
| Repair of stranded blobs. Among real nodes, with more copies, it is the largest part | 2.5 |
| Gets that find nobody, and quorum reads | 2.5 |
| The keepers' view, and laptops' lists | 2 |

Finding twelve dead neighbours and meeting twelve new ones takes about 4 at the least (reckoned). So the limit needs a smaller ring view or a slower refill, and a slower repair too.
A restart adds 10, of which half is gets: each asks its homes, looks its keepers up and asks four holders twice. A restarted home has also lost its map of the keepers, and makes ten lookups.

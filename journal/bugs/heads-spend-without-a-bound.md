# Heads spend without a bound (open)

**How it showed.** The trials `rush` and `roll-out` fail their test after about one change of protocol in eight. All figures are simulated, with 70 nodes, at 75d90b8d.

| Seeds 1 to 12 | Worst minute, B/s | Over the promised 5,000 | Over the test's bound |
|---|---|---|---|
| `rush` | 4,628 to 8,046 | 10 | 1 (7,400) |
| `roll-out` | 5,117 to 6,168 | 12 | 0 (6,600) |

No other verdict failed. So this is the broken promise T4, and only its size is luck.

**Cause.** The calls of a [head](../decisions/heads-of-blocks.md), and those for a first configuration, have the priority `Vital` (`leader.judgeUrgency`), which never waits for room. How many one node makes depends on the ids and on the order of arrival.
We counted the bytes of the busiest node's reports by priority. On the worst seed of `rush`, 168 KB of 255 were its calls as a head, and 233 were `Vital`. On the next worst they were 70 and 148 of 196.
On the worst of `roll-out`, 55 KB of 193 were its calls as a head, and another 78 had the priority `Puts`, which waits two seconds at most.

**Mended in part.** A boom has [waves, and no heads](../decisions/keepers-come-in-waves.md), and [no report is exempt from the account](upkeep-went-whatever-the-debt.md). What is left is mostly the first nodes' gossip. The worst minutes, simulated:

| | Before | After |
|---|---|---|
| `roll-out`, 70 nodes, eight seeds or more | 5,117 to 6,168 | 3,927 to 4,778 |
| `roll-out`, 300 | 7,677 | 4,787, with no get late |
| `rush`, 70 | 4,628 to 8,046 | 4,651 to **5,396** |
| `rush`, 600 | 8,127 | **5,137** |
| 2,400 nodes that grow by a twentieth each second | 12,132 | 4,886, with no get late. It is one seed, and similar runs took 5,400 to 6,900 |
| `first-day`, 3,000 | 11,925 | **10,663**, and 13,118 at first |
| `first-day`, 8,000 | Not run | **16,593**, before the tests of firewalls went to neighbours. One minute in 700 was over the limit |

**`first-day` is little better at its worst node,** which is one of the first three. All its nodes start within seconds, and the first are everybody's helpers. Among 3,000 the founder once also spent 250 KB on lookups.
We counted who begins those that end at the busiest nodes. They are for boards, which lie at zero, and [old members' checks](old-members-thronged-a-waiting-leader.md), which now pause. That left the worst minute as it was, 10,596 before and 10,663 after, but at another node and without lookups.
Its bytes are now the ring's 3,100, the keepers' views 2,500 and reports 1,300. In both runs 1,277 partitions had no configuration at the look after 55 s, and all had one at 60.
From 1,500 to 8,000 nodes that worst minute grows as about the cube root of the fleet, so we reckon 30 KB/s among 60,000.

On two seeds of eight, `rush` with 70 nodes now has leaders that count up to 869 partitions as refusing puts at the look after 10 s. Every put was taken. It is not traced, and may be labs whose turn had only just come.

**The fix that was proposed.** Let a head take only as many runs as its account has room for, and leave the rest to the next head. None was tried now. [Three ways of having smaller or fewer heads](../runs/boots-and-upkeep-before-the-release.md#the-bounds-of-the-small-trials-are-tight) only moved the worst figure, and [making heads wait](../decisions/lists-under-a-hard-account.md) refused puts.

**Test.** `TestUpkeepStaysUnderItsLimitAsManyLabsStart` demands 5,000 B/s of both trials on eight seeds, and is marked for `rush`.
The bounds in `shortfalls_test.go` stay as they were. They give the same result on every run of one commit, but a change of protocol can still fail them by luck.

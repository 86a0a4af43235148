# The protocols are assembled once

It first came as 7e125b99, with [the get's sources](get-sources.md) and [a fix to T-Man](../bugs/an-overloaded-node-kept-a-wrong-successor.md), and was taken out for a while because its checks had not ended. They then stood so:

| Check | Result |
|---|---|
| `TestEveryTrialKeepsItsPromisesInASmallFleet`; storms 1 to 100 | Passed on the final code. `busy-hosts` has nothing to spare. |
| `make lint`; the tests of `core`, `overlay`, `storage`, `rules`, `sim/whole`, `sim/planted` and `sim/scenario` | Passed a few unrelated commits earlier. |
| The tests of `node` | The same, but for `TestAPowerCutAtAnyStepOfTheFirstStartLeavesANetworkThatWorks`, which failed alike at 600d999. |
| The stories of `sim/storm` | Passed before the get's sources and the fix to T-Man. **Not run to their end since.** |
| 300 storms | **Never passed whole.** The one whole run failed on seed 294, whose cause is fixed. Two later runs were stopped, with no failure so far. |
| The other tests of `sim/trial`; the sweeps; the tests of the commands and gateways | Partly run, with no failure; not run to their end; not run. |

**The problem.** The stack was wired three times: in the node, in `sim/whole` and in `sim/fleet`. The copies differed. Storms spread orders by a model, their storage never waited for the orders,
and they had no admission, takedowns or shared searches. A campus cache is mostly sharing and caching, so no simulation would have run it.

**The choice.** The pure package `core` has the wiring, the sorting of datagrams, `obey`, admission, the wait for orders and the shared search. The node and both simulators run it, `sim/fleet` without storage. The model of orders is gone.

| Option | Why, or why not |
|---|---|
| The host looks on its own disk, between `CatchUpOn` and `Get` | Chosen. A local get stays on its client's goroutine, and takes the lock once. |
| `Get` asks the host to look, by a callback | One call fewer for hosts, but a hand-over between goroutines for every local get. Not built. |
| Keep the model of orders for random storms, for speed | Not needed: receiving the real gossip is about 1% of a storm's profile. |

**What it costs.** Both rows are from a busy machine.

| | Before | After |
|---|---|---|
| Storms 1000 to 1059, core-seconds (measured once; each seed has a new story) | 210 | 188 |
| Median get of 1 kB from the network, real nodes in one process, µs (measured, four runs in turn) | 137, 137, 142, 177 | 139, 132, 167, 164 |
| The same from the cache | 19, 15, 23, 23 | 22, 20, 21, 27 |

A get from the network takes the lock once less. A local one now makes a channel, which may be the 2 µs.

**What it found** within the first 300 storms and the stories:

- [Labs were taken for laptops](../bugs/labs-taken-for-laptops.md) after a mass restart, on every seed. The model had hidden it.
- [A laptop never said that it votes](../bugs/a-waiting-laptop-was-not-voting.md), and [an overloaded node kept a wrong successor](../bugs/an-overloaded-node-kept-a-wrong-successor.md). Those only needed a new deal of the seeds.

**Tests that changed.**

| Test | Change, and why |
|---|---|
| The judge | It has the verdict "takedowns hold". A blob that is taken down is spared the demands for copies, but not "no false 404". It reads a machine's orders from the signed ones on its disk, and no longer assumes that a machine with a `Host` has all. |
| The simulated operator | It withdraws only standing vouches whose withdrawal its node lacks. Signing all anew each time made so many orders that a rebooted node did not get its votes in 75 s (storm 6). That it was still fetching them is an inference. |
| `TestAHostDoesNoMoreThanItCanAndItsNodesShedTheRest` | It reads 500 blobs, with the same limits. With one blob, shared searches kept 2,911 of 2,956 gets in time at twice the load, so there was no overload to test. |
| `TestADrainedMachineIsNotMissedWithoutItsLeader` | It plants a copy of a list in a second partition. Where that copy had the higher epoch, the judge took it for real: on 1 seed of 8 before this change, and 2 of 8 after. It now picks a leader whose epoch is no higher than the next one's. |
| `TestANotFoundFromBeforeThePutIsNotPassedOn`, `TestAGetIsAnsweredHoweverLongItsSearchesTake`, `TestAStalledSmallBodyEarnsNoMoreTime` | They moved with their code, to `core` and `storage`. |

**What storms do not show.** They catch two planted bugs of takedowns on the first seed. But a planted "share a 404 with a later reader" was not caught in about 90 storms, though they read during puts: a search that overlaps the put is probably offered the body. Only `core`'s own test catches that.
They also judge only a node that has the takedown, and not whether one that lacks it should have waited longer.

**Seen by accident, and not traced.** Two more tests of `sim/whole` read a single blob, so shared searches now lighten their load. A slip made them read many blobs for one run, and both failed.
`TestProofsOfAbsenceGiveWayToGets` had 501 of 3,026 gets in time, and `TestGetsStayInTimeBesideARepairThatWouldFillTheHost` 2,971 of 3,028, where they demand 99%. They pass with their own workloads. Many blobs were not tried without `core`.

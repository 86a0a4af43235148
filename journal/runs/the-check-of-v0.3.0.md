# The check of v0.3.0

The program is that of c44e0741, which differs from ac540078 only in how `ok-to-stop --waves` plans. The whole check was made at 80059352, and [part of it again](#after-the-last-changes) at ac540078.

## At 80059352

The audit and the cases ran on 22553269, which lacks only [a change to when laptops are drafted beside full labs](../bugs/laptops-waited-beside-full-labs.md).
Each check ran once, side by side with the others on 32 cores, on seeds that had been set aside. **None found a loss or a wrong answer that the contract does not count apart.**
The two [known false 404s](../../docs/known-issues.md) remain.

| Check | Result |
|---|---|
| The audit's twelve workloads | All pass. [`afternoon` and `lecture-hall`](afternoon-and-hall-for-v0.3.0.md) ran on a machine of their own, and `afternoon` only its phase of load. The harness was overloaded in a judged phase of `no-labs` and of `faults`. |
| The 126 cases and modes, seed 5401 | 125 pass. `page-features-blocked` passes in [the copy that gives consent](../decisions/an-origin-for-each-course.md). |
| The promises, seed 5401, with [the mended judge of bare titles](bare-titles-in-a-gap.diff): 695,759 calls and 1,961 faults | 64 hold, 11 are not checked, and **four are broken.** P13: 59 blobs got a fifth copy in overloads. P16: on busy hosts 96.2% of gets were in time in a split, and 94.0% as every lab restarted. P22 and P23: upkeep reached 10,961 and 5,643 B/s. Each is a known issue. |
| [An independent check](the-last-independent-check.md), seeds 5401 to 5403, and 5404 after the last fix | Eight parts of nine hold, and the ninth fails by [a known 503](../../docs/known-issues.md) for a rotten 1 KiB blob. On 5404 the part on secrecy also failed its own control, which wants one of seven keys to have its home at one given laptop. It found no leak, but proves less. |
| 5,000 storms from 53,000,000 (simulated) | **Five fail,** by lateness or a needless 503: 238, 2663, 2976, 4038 and 4272. Each has an entry among [the bugs](../bugs/README.md), where 2976 and 4272 share one. They counted apart 36 false 404s after untrue write-offs, and 2,191 after untrue vouches. |
| `make soak`, with those storms in place of its own | Its sweeps, planted bugs and 36 crash loops pass. |

## The rungs below 60,000 nodes

No machines could be borrowed any more, so [the run at full size](sixty-thousand.md) was not repeated.

| Rung | Commit | Result |
|---|---|---|
| `driftwood-sim rehearse consortium-60000 --nodes 1200` | c5b17c83 | Only upkeep fails: 11,014 B/s in the boot, 6,692 as the campus returns, 8,449 in the split, 7,247 after it, and 5,774 as the labs restart. |
| `driftwood-lab run evening --nodes 600`, on four cores | c5b17c83 | As half of the labs close, 99.998% of gets are in time, and every put and 404 works. It fails on upkeep in the boot, 7,154 B/s, and on puts in the fill, 97.7%, with the cores 75% busy. |
| `driftwood-lab run churn`, 2,000 processes on 18 cores | 80059352 | The machine ran out of threads after 190 s, at about 15 a node, since we had not limited `GOMAXPROCS` as the manual says. Upkeep had already reached 6,622 B/s. |
| The same, with `--node-env GOMAXPROCS=2` | 80059352 | All 147,156 gets are in time, with first reads at 3 / 41 ms, and all 5,500 blobs are read back. **It fails on upkeep under churn, with a worst minute of 5,203 B/s.** The boot, which it does not judge, took 12,946. |

## After the last changes

ac540078 has [smaller messages](../decisions/less-to-say.md), mends for [a lost write-off](../bugs/a-vouch-brought-back-a-lost-write-off.md) and [a tiny rotten copy](../bugs/a-tiny-copy-rotted-at-its-home.md), and [a faster check](../decisions/checking-a-large-course.md).
These ran side by side on 32 busy cores, on seed 5406. **None found a loss or a wrong answer that the contract does not count apart.**

| Check | Result |
|---|---|
| The independent check | All nine parts hold. Four could not start at first, for want of `nft`, and ran once it was installed. |
| The promises, with the mended judge: 621,019 calls and 1,675 faults | 65 hold, 11 are not checked, and **three are broken.** P13: 86 blobs got a fifth copy in overloads. P22 and P23: upkeep reached 11,104 and 5,045 B/s. P16 held this time, and nothing was done for it. |
| 124 cases and modes | 122 pass, and `page-features-blocked` does in its copy. **`busy-processors-starve-repair` with `OP=put` failed:** one blob of 15,431 still had two copies after 70 s, and none was lost. Its one core was shared with 13 other cases. Run again with six cores to itself, it passed with all repaired in 34 s. |
| The audit's `lecture-hall` | Passes, with every get in time, and 0.97 crossings at the first bell. |
| `eduroam` | Passes, with 99.89% in time, and first reads at 189 / 1,275 ms. |
| `faults` | Passes. The harness was overloaded in `setup` and `cuts`. |
| 2,000 storms from 55,000,000 (simulated) | **One fails,** 352, by [a doubt that only a vouch ends](../bugs/a-doubt-kept-a-proposal-from-being-outbid.md). |
| `driftwood-lab run churn`, 2,000 processes with 32 cores to themselves | All 147,157 gets are in time, with first reads at 4 / 48 ms, and all 5,500 blobs are read back. **It fails on upkeep, at 8,371 B/s, and on the ring in the boot.** Only 1,785 nodes had started when the boot's 80 s ended, so the last starts ran into the minutes that are judged. Why they started so slowly was not traced, and 80059352 was not run beside it. |
| A reading of the changes and the changed tests, by somebody who wrote none | No test that stayed is looser, but two replays no longer show their bugs. It found one of the faults for which [the mend for slow labs](../bugs/a-slow-lab-holds-up-its-campus.md) was taken back, and that a write-off which fails can take effect later, as its error now says. |

The audit's other workloads, the sweeps of `make soak` and the table of calls were not repeated.

**`make test` then failed once,** from a fresh clone with empty caches, in two tests on real processes that had passed twice that hour.

- In `TestARestoreIsNeverTakenForARestart` one of three restored keepers counted as restarted, and refused its own write-off. We infer that it was killed before it had recorded the one put, so that its log had lost nothing. The test now waits until all three have written the record. An independent reading found it as strict, and the race narrowed but not closed.
- In `TestThePlanDoesNotCountMachinesThatAreJustBackAsGone` the plan had five waves in place of four, which errs on the safe side. It did so in four runs of eight. By reading, machines that are just back count as gone until the others have their addresses.
  Since c44e0741 a plan that splits a campus is made again five seconds later, and the shorter one is given. The unchanged test then passed twelve runs of twelve.

# Storms, sweeps and promises, as the account became hard

Each was run once, on a machine that other work kept busy. None showed a loss or a wrong answer, beyond those that the contract counts apart.

## Fresh storms (simulated)

| Seeds, from 52,100,000 | Commits | Failed |
|---|---|---|
| 0 to 39 | b00934b3 | |
| 40 to 189 | b00934b3, while the check of [surplus copies](../bugs/surplus-copies.md) was written, with no drill | Only by that check |
| 200 to 799 | f5061463, bb539d7d, 7ff95924, 0e0ea638 (200), 2496a628 | |
| 800 to 1,699, once strangers ask first | 2f349b79, 7f29dd06 (200), 67d6309f (200), 01c1dadf, 46c87980, c37c4773, 8f95f414 | 1031, 1458, 1603 |
| 1,700 to 2,199, once lists wait for room too | ee0162fc, 6a838c94, 5673680b (300) | 1762, 1963, 2044, 2064, 2143 |

| Seeds | Missed | State |
|---|---|---|
| 1603 | Puts and 404s | [Mended](../bugs/a-needed-vote-was-disbelieved.md). It has nothing to do with the account. |
| 2044 | A drain | [Mended](../bugs/a-drain-behind-routine-upkeep.md). |
| 1458 | A drain | Its leader had yet to call one follower after 150 s. Overdue lists have hurried since 71503640, which should cover it. |
| 1031, 1762, 2143 | The same records, in 150 s | **Open.** The first two have 20,000 blobs. We had a leader compare an overdue follower at a higher priority. In 1762 the keepers without the key fell from six to three at that of 404s, and to one at that of puts. No story reproduced it, so neither was kept. |
| 1963, 2064 | Votes, and 404s, in 75 s | **Open.** At the end one node was 65 and 226 KB short of routine room. |

The 2,000 from seed 200 on had 71 fleets that were large and spread, 98 large catalogues, and 302 calms in which surplus copies had to go. The faults of homes that die, lie and serve what was taken down were drawn 774, 642 and 653 times.
In 20 storms of those faults alone, 230 of 263 struck a home, and 86 while a class waited. A planted bug now shows that a storm with lying homes catches a reader who checks no bytes.
They excused 1,034 false 404s after untrue vouches, and 26 after untrue write-offs.

## What `make soak` costs

| Piece | Core-minutes | At bd7dda1d |
|---|---|---|
| The overlay's sweeps, and hearsay | 6 | Pass |
| The trials | 31 | The medians pass. The ring behind busy uplinks [failed](../bugs/busy-hosts-shrank-with-the-calm.md). |
| Two neighbours in crash loops | 30 | One seed of 36 failed: its leader made no call for half a minute or more, while members died. |
| The planted bugs | About 30, by estimate, mostly in building | All were caught, just before bb539d7d. |
| 3,000 storms | 230, reckoned from 4.5 s each among 40 | Above |

A profile of those 40 is flat: no function has 4%, so there is no easy factor. Looking at deputies and notices in every beat took a tenth, until ffb9674c.
The dearest storm, 52000582, took 316 s. A fifth of that was searching tables of keys, which is now two to three times as fast in one noisy benchmark.
A seventh was the judge going through the same records every second, so it now begins where it stopped.

## The check of the promises (real processes)

| Program, seed | Scenarios | Broken |
|---|---|---|
| b00934b3, 5211 | 41 | P13 in 52 blobs. P16 on busy hosts: 88.2% in a split, and 94.9% as every lab restarts. P22 in eight scenarios, up to 11,401 B/s. P32: one lab of 40 had its votes only 121 s after a vouch. P60. |
| ee0162fc, 5212 | 8 | P13 in one blob. P22: 9,597 B/s in `storm`, 8,785 in `power-cuts` and 6,896 in `cuts`. P23: 5,321 in `growth-catalogue`. |

- **P60 was the check's fault.** It asks for a new title by its bare name half of the time, though in a gap the contract publishes it under its full name only.
  [A copy](bare-titles-in-a-gap.diff) takes a 503 that names the gap for a bare title, if every edition so far was published in an allowed gap and said `full_name_only`. With that, P60 holds.
- **P13** is [known](../bugs/b4-five-copies.md) in overloads. One cause outside them [is mended](../bugs/a-holder-missed-its-record.md).
- **P16.** Forty nodes share one core. In the split they made about 5,000 copies in 26 s, and blobs at risk have as much of a processor as clients. After the restart the core was full for ten seconds.

`a-term-of-power-cuts` held at bb539d7d on seed 5211. It ended with one blob on two machines and 459 of 556 on three, since a dead lab is waited for, and on another seed it later lost one.

## The last check, at 952a1dfb

**`make soak` fails.** The planted bugs were not run again.

| Check | Result |
|---|---|
| Two neighbours in crash loops | **23 seeds of 36 fail,** where one did at bd7dda1d. Each ends with 404s in doubt, and none refuses puts. Not traced. |
| Keepers find each other | **66 seeds of 200 are late,** and the bound is 8. All are right within 40 rounds. |
| The other sweeps | Pass. |
| Storms 2,200 to 2,399 | 2390 fails: a keeper has no votes. Not traced. |
| The promises, seed 5301, 44 scenarios and 657,351 calls, with the copy above | No loss or wrong answer but those counted apart. Broken: P13 in 26 blobs; P16 on busy hosts, 98.4% in a split and 94.4% in a restart; P22 in five scenarios, up to 8,644 B/s; P23, 7,051 B/s; P24 in `cuts`, by four 503s for overload on shared cores. |
| `a-term-of-power-cuts`, seed 5301, at 8bdb9eac | Holds, with one vouch. |

8bdb9eac had a test that replayed three late storms as a known issue. It bounded nothing, and a change of protocol had already dealt them anew, so it is gone again.

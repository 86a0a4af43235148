# Fresh storms that are not traced (open)

All is simulated. They come from about 700 fresh seeds on several commits, and none gave a wrong answer. A change of protocol deals a seed anew, so only the first is known to replay at a commit of main.

| Storm | What failed |
|---|---|
| 80000447, at 0fd25b25 | 503s, after growth, clones and write-offs behind cuts. |
| 80000236 | Doubt after a write-off and a power cut. The drill destroys a member 4 s after the order. It also fails with unlimited room for upkeep. |
| 80000230, 80000406 | Traffic did not die down while surplus copies were being trimmed. It was 5,531 B/s in the second. |
| 100000003 | A rebooted laptop that was a keeper never heard that a list was retired, so `/readyz?voting` stayed at 503. |
| 70100546 | Late 503s after a call-up. |

## What was traced

Of 400 more at 67d50a5c two failed, and an independent review found a third.

| Storm | Cause |
|---|---|
| 91000238, traffic; 90700175, late 404s | [Call-ups](call-ups-were-slow-and-piled-up.md), mended in part. 70100546, 80000230 and 80000406 looked the same, but were not replayed. |
| 91000397, a last copy | Seven of eight machines went 0.4 s after a cut had healed. Two newcomers from its two sides were left, and never met. Whether either had had the other's address is not traced. |

100000003 was probably [the two addresses](views-never-agreed-on-an-address.md), like its neighbours. 80000236 is not traced.

In 80000447 the fleet grew three times behind cuts. 79 s after the heal, half of an old list had yet to hand off, and the leader needed them. Those that we looked at had run all along, and were no longer on the list.
So it is late, and no gap. We suppose that the leader's pause before it seeks a silent member, and its wait for room, add up. That is not shown.

In `TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull` a node once knew a key that it did not keep. It was the 26th keeper just after a wave, had yet to hear that its list was retired, and held a copy of that blob.
So the put went by the list from before the wave, which is allowed. The test is unchanged, and passes on twelve deals of twelve since [a boom's lists change sooner](laptops-waited-for-labs-that-all-kept.md).

90000152 and 90000155 both replay at a06823ff, and neither is mended.
In the first, a rebooted lab is on the list of 22 keepers, but two configurations of 22 lack it and have a destroyed machine, so `/readyz?voting` waits. By our reading, `outgrown` takes that swap for drift, which may wait 90 s, and the judge allows 75.
In the second, the drill's vouch is refused for a machine that runs on a copy of the founder's folder. The drill's operator does not write it off as the manual says, and the judge still demands service. So it may be the judge.

## At b3578a1a

Of some 520 fresh storms three failed, and none is traced. In 92000025 a node still took 5,004 B/s at the end. In 92000349 a put among four laptops had no answer after 11 s. In 92000523 partitions stayed in doubt.
`TestStormsAreSafeOnEverySeedAndSeldomLate` replays the first two and 90000155, and [bounds the rate](../decisions/tests-on-many-seeds.md#storms).

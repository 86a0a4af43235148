# Machines that kept freezing repaired nothing

**Found by** [a test of frozen processes](l8-copies-counted-on-hearsay.md), and raised again by an independent review.

**Cause.** After a sleep of over two seconds, storage hears nobody until the node has compared orders. Each freeze began the comparison anew, and dropped the answers that were under way.

**Fix.** Those answers still bring orders. A node whose short sleeps have gone on for ten seconds hears and serves other nodes, if a partner had nothing more within the last 30 s and it knows of no order that it lacks.
After one or two pauses, or one of over ten seconds, it is as deaf as before. Its own user always waits for a fresh comparison.

| Simulated: 12 labs freeze for 3 to 4 s at a time, two die, three seeds | Before | Now |
|---|---|---|
| Awake for 1 s between | No blob mended in 280 s | All in 60 to 80 s |
| Awake for 0.25 s | No blob mended in 280 s | All in 120 to 220 s |

**Cost.** Such a node may hear a revoked member, or offer a taken-down blob to a node that lacks the order too, until its next answer comes. So may a node on a slow link.

**Left.** Repair there still takes over a minute. It was not run on real processes.

**Tests.** `TestMachinesThatKeepFreezingStillRepair` and `TestANodeThatKeepsFreezingHearsOthersAndStillLearnsOrders`.

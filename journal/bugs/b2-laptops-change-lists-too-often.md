# B2, in part: lists of laptops changed without room to

**How it showed.** The trial `young` (70 laptops, no labs, 4% churn a minute) failed at 5,001 B/s, when another change had dealt its seed anew. It is one way into B2, which an independent review of 7103b56 found.

**Cause.** Half of the busiest node's bytes were reports. In a fleet of under 500 a change of keepers never waited for the ceiling, even one that only took in newcomers or dropped a single dead laptop.

**Fix.** A laptop that leads a full list starts such a change only when it has room for it. A list that has three dead, a restarted or resigned member, a doubt or refused puts is changed at once, as before.

| Simulated, `trial young --nodes 70 --blobs 50`, seeds 1 to 10 | Seeds over 5,000 B/s in the churn | The busiest minute | Mean |
|---|---|---|---|
| 7103b56 | 2 | 5,438 | 1,781 |
| Before this fix | 3 | 5,279 | 1,843 |
| With it | 0 | 4,864 | 1,733 |

To have the sweep of knocks wait for more room changed none of these figures, and was not kept.

**Cost.** Among laptops, a busy list keeps one or two dead members for longer. The rest of B2 is open.

**Test.** `TestEveryTrialKeepsItsPromisesInASmallFleet/young`.

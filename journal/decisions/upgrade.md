# A rolling upgrade

**Aim.** Thirty real nodes restart in turn as a newer program, one every 4 s, under 90 gets and 6 puts a second. Nothing may be lost, and 99% of gets must
be in time. The lab's scenario `upgrade` also asks for 99% of puts. Every run is here; all were on loopback, on a machine shared with other work.

| From, to | Gets in 2 s | Puts | Read back | What it showed |
|---|---|---|---|---|
| v0.1.0, the first version with orders | 99.75% | 96.6% | all | An upgraded node waited for orders from nodes that have none ([orders.md](orders.md)). One node found its port taken. |
| The same, with that mended | 99.99% | 85.5% | all | That had not been the main cause. |
| Each of those two versions to itself | 100%; 99.99% | 100% | all | So the mixture was at fault: a store order had gained a byte, and newer nodes refused the older form. |
| v0.1.0, a version with bodies over UDP | 84% | 65% | 92 unreadable | These cannot exchange bodies. Besides, other work used up the machine's threads, which killed ten nodes. |
| The two pairs below, on the shared disk | 99.8% | 36%; 37% | 1 and 11 got 503 | Other work had the load at 3,000, and a node took 6 s to get ready. No wrong answer, and the sampled blobs had four copies or more. |
| **v0.1.0, the last version above over TCP, with both bugs mended** | 100% of 10,874 | 100% | 1,950 of 1,950 | Passed, with disks in memory and a load near 200. |
| **The first version over UDP (9d1f425), 2761d32** | 100% of 10,873 | 100% | 1,950 of 1,950 | The same. |

The rule that came of it: a new field goes at the end of a message, and is read only if `wire.Reader.More`. Ignoring trailing bytes covers only one direction.
Nothing but this scenario checks the rule, so run it from the last release before making the next.

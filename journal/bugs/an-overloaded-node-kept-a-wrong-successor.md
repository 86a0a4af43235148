# An overloaded node kept a wrong successor

**How it showed.** In the trial `busy-hosts` (70 nodes, simulated), two successors were still wrong 20 rounds after a lost site returned. That was seed 1 once [`core`](../decisions/one-core.md) had dealt the seeds anew, and 1 of seeds 2 to 7 before.

**Cause.** The site's host was so far behind that each node took one step every 2.3 s. Its members were always in doubt, and the watch on the successor outranks those, so every step went to the successor.
One node had its true successor in its hearsay for 35 s, and never asked it. The other asked its successor only for a sign of life, as any member in doubt is asked, and so was never told of a nearer peer.

**Fix.** That step asks a nearer peer if the view has heard of one, and carries the view's summary. It sends no more datagrams.

| Rounds to one ring | Seed 1 | 2 | 3 | 7 |
|---|---|---|---|---|
| Before | over 20 | 11.5 | 9.5 | 19.5 |
| Hurry despite the overload, while the view has no place; or for any nearest peer (both dropped) | over 20 | 11.5 | 9.5 | |
| Ask the nearer peer | over 20 | 10 | 8 | 16.5 |
| And send the summary | 20 | 9 | 9 | 15 |

**Test.** `TestAnOverloadedViewStillLooksForANearerSuccessor`.

**What is left.** Seed 1 meets the trial's 20 rounds with nothing to spare, and the fix was developed on that seed. The promise is 40. A node that is over 2 s behind drops datagrams as stale, 6,446 of them in that phase, and replies are probably among them.

# A storm demanded puts behind its own last cut

**How it showed.** Storm 9001428 at eb911e4 broke "puts and 404s work again": a leader refused puts 75 s after the last vouch. Found by a sweep of fresh seeds.

**Cause.** The storm was wrong, and the node was right. A storm whose last vouch was given behind a cut ends with another, and then demands service at every running node.
That comes after the last blow, which here cut a campus off for an hour. The leader was inside, where puts must be refused. The new vouch was cut short too, so it could prove nothing about gaps.

**Fix.** That cut is healed first, and there must be one ring in time. The demand is the same, at every node, and now no gap of a restart is excused. The blow is judged as before, while the cut lasts.

**Test.** `TestTheLastVouchWaitsForTheDrillsCutToHeal`. With this change alone, seed 9001428 passes at eb911e4.

**Cost.** None to the program. No other seed's story changes before its last vouch.

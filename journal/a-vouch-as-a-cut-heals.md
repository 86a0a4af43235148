# A vouch that is given as a cut heals can leave its gap (open)

**How it shows.** In storm 2000666 at bac5b18 (simulated), a campus of two loses power, and two tiny islands follow. The operator vouches as the calm begins, and 78 s later absent keys still get the 503 of a restart's gap.
No answer is wrong. Found by a sweep of 800 fresh seeds.

**Cause.** Not traced. A vouch names the runs that answer its roll call, so the likely cause is a restarted keeper that was not yet in reach. No fix has been tried.

**Test.** `TestOneVouchEndsTheGapOfStorm2000666`, which is marked as expected to fail. It needs a story that does not depend on its seed.

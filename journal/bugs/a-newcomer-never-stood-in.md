# A newcomer never stood in for leaders in crash loops (fixed)

**How it showed.** Once [a block had one list](../decisions/blocks-of-keepers.md), `TestTwoNeighboursInACrashLoopArePassedOver` left a lasting doubt on 6 seeds of 36, with each looper up for 700 ms. It was never in a release.

**Cause.** The third keeper of the list was a newcomer, whom no leader had called. Without a history it saw no rebooted member, which was the only reason to stand in for several. Those behind it found it fit, and waited for it while labs were replaced.

**Fix.** A deputy stands in when any change waits and all those ahead keep restarting, and a lacking history counts as such a change. The brake on changes for a member in a crash loop now covers two, which had brought about a change every half second.

**Test.** The same, with `-seeds 36`, as `make soak` runs it.

# A deputy that never heard enough

**How it showed.** `TestTwoNeighboursInACrashLoopArePassedOver` failed once a change had dealt its seed anew. Before that change it failed on 6 of 36 seeds (simulated).

**Cause.** At each reboot of a follower, a deputy drops its report and waits up to two seconds before it asks again. It decided nothing while a report was missing. With two followers in loops one always was, so a proposal stayed unopened for 100 s, while five members died.

**Fix** (a8926124). `heardEnough` waits for no follower that may not be asked yet. All 36 seeds pass, and `make soak` plays them.

**Wrong guesses.** That the third keeper had no history, and then that it had not met the heirs. Neither change helped, for it was standing in all along.

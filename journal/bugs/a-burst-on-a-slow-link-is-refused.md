# Some gets of a burst on a slow link are refused (open)

**How it showed.** Of 40 gets of 64 KiB at once at 1 Mbit/s, 2 to 14 were refused, the most with a buffer of 50 ms. Four at a time, none was. Found by an independent test on real processes. Before [gets could wait their turn](a-get-behind-its-nodes-others-was-refused.md), 39 were.

**Cause.** Not traced. The errors say that no holder can be reached, or that no source is sending. Real messages wait or are dropped in the queue of bodies, which simulated ones pass.

**Test.** None yet: the simulated burst passes.

# A deputy beside two reboot loops never decided

**How it showed** (simulated). `TestTwoNeighboursInACrashLoopArePassedOver`, with its machines up for 700 ms at a time, passed on seeds 0 to 11 and failed on 6 of the first 36.
A list was not replaced for 100 s, so five deaths left a lasting doubt.

**Cause.** A leader decides once every follower has reported or is silent. One that has just rebooted is neither, and may not be asked again yet. Two such took turns.

**Fix.** A follower that may not be asked yet is not waited for. All 36 seeds pass, and `make soak` plays them. The rule in `quorum` still decides what is safe.

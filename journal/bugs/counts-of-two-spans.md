# A leader compared the counts of two spans

**How it showed** (simulated). Storm 293 at cc757d87: three keepers still lacked a record 150 s after a cut had healed. No answer was wrong.

**Cause.** A quiet leader calls a follower early only if their counts of keys differ. The followers had reported two keys on a wide span. The leader's span then shrank, and it learnt a key, so it had two as well.
My first guess, that the leader lacked the key itself, was wrong.

**Fix.** It also counts on the report's own span, and that storm passes. The test covers only that comparison.

**What is left.** A record that only followers have still waits for the next routine call, which may be eight minutes away.

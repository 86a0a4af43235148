# A revoked lab advised a write-off

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The `status` of a revoked lab said that so many machines were missing that the operator should write them off. It did not say that it had been revoked.

**Cause.** The others stop talking to it before it has the order, so it misses them all within seconds. It reported their refusals only after thirty seconds of silence, and then beside that advice.

**Fix.** A node that is refused says so after four seconds of silence, and meanwhile advises neither a write-off nor a vouch.

**Test.** `TestARevokedLabSaysSoAndAdvisesNoWriteOff`, on real processes, which fails without the fix.

# Slow laptops never answer the roll call (open)

**How it showed** (measured, on real processes, by an independent test of [the roll call](../decisions/the-gap-comes-first.md)). After a lost quorum, two laptops with round trips of 4 s kept puts from coming back through three write-offs. At 2.4 s they answer. v0.3.0 had no roll, and so no such wait.

**Cause,** by reading. `Summon` is an ordinary lookup and an ordinary call, which give up sooner than that.

**What to try.** Have every machine that may store answer the summons as guests do, so that no lookup is needed, and give the call for a statement the time that orders have. Nothing was tried.

**Test.** `TestARollCallReachesALaptopAtRoundTripsOfFourSeconds`, which is marked as expected to fail.

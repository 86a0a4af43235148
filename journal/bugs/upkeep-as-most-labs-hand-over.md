# Upkeep passes its limit as most labs hand over

**How it showed** (simulated). The trial `days` failed on seed 1, with 5,248 and 5,764 B/s in its two evenings. The new choice of a dial probe's sender had dealt that seed another fleet, in which 24 of 35 labs close, and not 18.

**It is not new.** The first guess was a regression in the hand-over, which had just changed. But on seeds 5 to 28 the worst evening is 3,340 to 4,414 B/s at 83ccac27, and 3,177 to 4,485 now.
With three campuses in four closing, 83ccac27 passes the limit on 7 seeds of 14, once with 16,360. The present code passes it on 6, by up to 10,499.

**Cause,** from the bytes by kind and by reading. The few labs that stay take over all lists at once. Reports make half of the bytes, and go whatever the debt once they are overdue. Listings of records make most of the rest.

**No fix was tried.** It needs the hard account that the other excesses wait for.

**Test.** The two evenings are now marked in `shortfalls_test.go`, and may not pass 5,800. The trial held them to 5,000 before, so the mark must go with the fix.
An independent check found the mark only partly justified: 83ccac27 misses only in the altered trial, on none of the 24 seeds that were tried of the plain one.

**Since then.** The evenings of `days` are held to 5,000 B/s again, and pass. The altered trial was not run again. What is left of the cause is [in its own entry](upkeep-went-whatever-the-debt.md).

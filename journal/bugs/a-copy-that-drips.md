# A copy that dripped held its blob at two copies

**How it showed.** Every holder of a blob at risk chose the same keeper, which took 10 KB a second. The blob had two copies for the quarter of an hour that this took, beside idle keepers.
A source or a keeper that drips on purpose could make that days, or for ever. Found by reading, in an independent check of the disks, and then reproduced by the test.

**Cause.** Since [L4](l4-repair-on-a-slow-link.md) a repair ends only if it stalls, and a holder makes one copy of a blob at a time.

**Fix.** A call is late after a minute and its bytes' time at 256 KB/s. It is not given up, since the holder's own link may be what is slow, and it keeps its part of the window.
But its blobs get in line again, behind all other work of their kind. They go to another keeper, with a ticket, so that no other source takes part.

**Cost.** On a link that slow, the last blobs of a repair may be sent twice. No format or message changes.

**Test.** `TestACopyThatOnlyDripsHoldsUpNoOther` fails on 10 seeds of 10 without the fix. It has a slow keeper; a slow source takes the same path, and has no test of its own.

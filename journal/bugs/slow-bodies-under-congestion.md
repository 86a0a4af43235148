# A flood of gets made each get dearer

**How it showed.** The trial `floods` did under 80% of its best on about one seed in four ([amplifiers](../decisions/amplifiers.md)). Any change of protocol draws the dice anew, and the new exchange
of orders made the tests' own seed one of those.

**Cause.** A get that is not over after 350 ms asks every other holder and likely keeper. Under congestion nearly every get is that slow, so each paid for those calls
just when the processors had nothing to spare, although its body was already on the way.

**Fix.** A congested node asks no others while a transfer is under way. It still does if it has no source, or if the transfer fails.

**Test.** `floods` in `internal/sim/trial`. At 70 nodes it failed that verdict on 4 seeds of 10 just before the fix, and on none of 12 with it. Under the flood
54 to 72 gets a second are in time, where the failing seeds had 45 to 51 (simulated).

**Cost.** Under congestion a get whose one source dies waits for the transfer to stall before it asks another. Not measured.

Found by the trial `floods`, while H1 was being fixed.

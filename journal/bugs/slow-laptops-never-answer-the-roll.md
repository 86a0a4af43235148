# Slow laptops never answer the roll call

**How it showed** (measured, on real processes, by an independent test of [the roll call](../decisions/the-gap-comes-first.md)). After a lost quorum, two laptops with round trips of 4 s kept puts from coming back through three write-offs. At 2.4 s they answer. v0.3.0 had no roll, and so no such wait.

**Cause.** The call for a statement gave up after 1.1 s of silence, as any call does. We had also suspected the lookup, but that ends at the laptop's neighbours, and finds it.

**Fix.** That call, and a guest's attendance, now wait nine seconds, which is enough for a handshake and a request.

**Cost.** A machine that has just died, and is still on the ring, takes nine seconds of a roll call in place of one. Round trips of over nine seconds still count as silence.

**Test.** `TestARollCallReachesALaptopAtRoundTripsOfFourSeconds`.

**Guests were still missed** at round trips of 2.4 s, as a second independent test found. A guest looked the caller up, which ends after 2 s, so the summons now has the caller's address.
That was not enough. Each try came after more than half the time for which a callee remembers a call, so it began the call anew, and every reply was for a number that had been given up. Patient calls are now remembered for longer.
The command also waits 24 s for absent machines in place of 12. The first write-off then brings puts back, after 18 s (measured, once). `TestARollCallReachesAGuestAtRoundTripsOfOverTwoSeconds` shows it.

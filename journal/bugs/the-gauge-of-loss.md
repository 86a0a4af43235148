# Under loss the ring dropped the living, and kept the dead too long

Found by an independent check of the fix for [busy uplinks](b1-two-rings.md), which made the second a regression since a62d44f.

**How it showed.** With 30 to 45% of datagrams lost, the ring took 25 to 41 s to close after mass deaths, where it had taken 6. Tracing that showed something worse: in a calm, a live successor was dropped now and then.

**Cause.** There were three.

- The gauge counted a request only if it was answered in the end. A peer that misses requests is often heard by one of its own first, and then counted for nothing. At 45% loss it read 0.37 to 0.8 where 0.7 was true, so it went on and off.
- Patience was all or nothing: eight tries, which 20% loss defeats once in 3,500 times, or 20 s.
- Only the nearest peer was asked in haste, so each of a run of dead ones could add to the wait.

**Fix.** A missed request counts however the peer is heard of. The nearest peer on each side is asked until the measured loss would explain its silence less than once in a million times, and for 20 s at most.
The next is asked in haste as soon as the nearer has missed eight.

| Loss each way | Seeds of 12 with a wrong successor in a calm minute: before, after | Seconds to close after a third die: before, after |
|---|---|---|
| 20% | 1, 0 | 5 to 20, 7 to 12 |
| 30% | 5, 0 | 11 to 26, 9 to 15 |
| 45% | 8, 0 | 21 to 36, 13 to 22 |
| 55% | 0, 0 | 21 to 29, 20 to 23 |

These are simulated, with 30 nodes. A margin of 1.4 times the gauge, in place of a tenth more, took 10 to 24 s at 30%.

**Cost.** The six seconds do not come back, and cannot: at 45% seven requests in ten go unanswered, and a node that gives up after eight drops a live successor once in 17 times.
Under 10% loss or more a death takes longer to notice than with none. No message has changed.

**Tests.** `TestARingHoldsWhileNearlyHalfOfAllDatagramsAreLost` and `TestTheDeadAreAskedNoLongerThanTheLossExplains`.

# `/v1/lookup` named the next node while the owner stalled

A lookup passes over an owner that is silent for 250 ms. That is right for gets and puts, which want only a list of keepers. But the next node also called itself the owner.

Now it does so only once it has dropped the silent member from its own view, and until then gives no answer. The origin tries again every 400 ms, so it finds an owner that wakes, and says 503 after two seconds.

| Measured on eight real nodes, 20 lookups in each pause | Before: owner, next, 503 | Now |
|---|---|---|
| 0.5 s | 10, 10, 0 | 20, 0, 0 |
| 1 s | 4, 16, 0 | 18, 0, 2 |
| 2 s | 0, 20, 0 | 3, 0, 17 |

A death looks like a pause, so this is the price (simulated, 2,000 nodes, 30,000 lookups, one seed):

| Churn a minute | Right before | Right now | p99 before | p99 now |
|---|---|---|---|---|
| 4% | 99.99% | 99.76% | 187 ms | 205 ms |
| 16% | 99.99% | 99.03% | 295 ms | 1,696 ms |

So 99% of these calls succeed up to four times the design's churn, where it was 32 times.

Tests: `TestAnOwnerThatPausesForHalfASecondIsNotPassedOver`, which now judges the answer and not the query, and `TestTheNextNodeClaimsAKeyOnlyOnceItHasDroppedTheOwner`.

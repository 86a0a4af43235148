# Promises and tests get their old limits back

An independent review listed the promises that had gained exceptions since cf50dd8, and the tests that were loosened after they failed. The rule now is that a limit needs a proof that no fix exists. All else is a known issue with a marked test. The figures are simulated.

## Promises

| | Change |
|---|---|
| S3 | Loses the condition about another login. A node that is not running cannot hold its port, so that stays in the page on security, with the socket unit as its remedy. |
| S6 | Has "or answers" again. |
| S8 | Loses the body that ends early, which is a known issue again. A copy in memory would mend it, at a price, so there is no proof. |
| N3, N4 | Cover only an untrue word of the operator's, as the contract does. True write-offs, the copied founder and the resumed snapshot are bugs. |
| N10, N11 | Spare room and quick waves are known issues again. N10 is now the contract's three cases that look like sound ones in every message and on every disk. |

The seven marked tests that no list named have their rows back.

## Tests

| Test | Now |
|---|---|
| `TestRepairKeepsUpInAnOverload` | As before 2d2efdd1, and marked: seed 1 fails. The later test of shares and order stays, as `TestRepairHasItsShareAndItsOrderInAnOverload`. |
| Patch night | `TestUpkeepStaysUnderItsLimitOnAPatchNight` demands 5,000, and is marked: 7 seeds of 8 miss, by up to 6,461. |
| `searches` | Its allowance is gone. It missed nothing on 8 seeds. |
| `TestOverdueWorkTakesNoMinutePastTheLimit` | Back, against today's `Patience`, and marked. It passes the limit in its 13th second. |
| Late answers on a small host | It demands ten seconds and the bytes' time, and is marked. It now tries up to 256 seeds, since the first 88 passed. |
| Tiny gets beside a repair, and beside proofs | Back, on hosts that are sized by the calm, and marked: 25% and 78% of the gets are in time. |
| The cut body, and thousands of separate takedowns | Back as they were, and marked. |
| Busy uplinks, the relay, the radio, takedowns' upkeep, repair's share | Already marked at their old limits. |

An independent check found that the first marks of patch night and the late answers took any figure, however bad. So each mark now matches only a figure under the former guard.
It also noted that `busy-hosts`, the flood of lectures and the test of repair's shares keep their hosts of a fixed size. Each has a marked test on smaller hosts beside it.

## Limits that stay

- **Ten minutes for a node that was away to fetch 20,000 takedown keys,** where it had ten seconds. Those are 640 KB of hashes, and the contract counts them as maintenance, of which a minute has 300 KB. A key that a client asks for keeps the ten seconds.
- **A keeper that lies during a split.** The contract now trusts what keepers say of their own votes.

The mark of patch night judged only the first seed that missed, and so passed at 67d50a5c with 6,262 B/s while two later seeds took 6,946 and 7,151. It now judges all eight, against that commit's mean of 5,584 and its worst.
At a06823ff the mean is 5,253 and the worst 6,538, which was the first to miss. All is simulated.

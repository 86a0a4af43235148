# Storms under the rule for reboots

All simulated, as the rule was being mended. A storm takes four to five core-seconds.

| Seeds | Commit | Failed | Calms in which puts waited for a vouch | Only 404s did |
|---|---|---|---|---|
| 1 to 150 | 658b150 | 3 | 28 | 2 |
| 1,000 to 1,399 | A little later | 11 | 86 | 13 |
| 2,000 to 2,599 | After the fixes for those | 0 | 123 | 16 |
| 3,000 to 3,999 | 4538c3d | 1 | 199 | 33 |
| 4,000 to 4,599 | e2000e6 | 0 | 126 | 16 |
| 5,000 to 5,599 | 600d999 | 1 | 149 | 27 |

No storm had a false 404 or a lost blob without an excuse. [The judge's entry](../decisions/the-judge-of-reboots.md) has the causes of the first fourteen failures.

A quarter of the last 2,800 calms needed a vouch (689). In the last 1,200, 3 of 318 such calms followed an operator with a standing vouch, which some faults withdraw.
Storms reboot machines far more often than a campus does, so this is no forecast.

- **Storm 3152.** A put that had first asked the leaders began its time anew, and was answered late. Mended in af889c1.
- **Storm 5300.** One keeper alone ended with a write-off's gap, and the others refused its reports. [Mended](../bugs/a-gap-that-one-keeper-alone-has.md).

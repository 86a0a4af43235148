# The check of the fixes to cf50dd8's nineteen bugs

All on one 32-core machine, side by side on separate cores, once each. The program is a8926124 unless a row says otherwise. The seeds were chosen before the fixes were written, but for the second sweep's.

| Check | Result |
|---|---|
| The consortium's cases for those bugs, on seeds 5101 and 5102 | All pass. Under full processors every blob had three copies after 33 s, and 73% of gets were in time. |
| Its other cases, at df96d694 | 105 of 109. [Two faults](../bugs/where-the-fixes-met.md) and one of Git LFS are mended since. `page-features-blocked` waits for courses to have origins of their own. |
| The audit's `faults` and `patch-night` | Both pass. A `faults` at df96d694 was invalid, on starved cores. |
| Its `afternoon` | Passes. First reads took 127 / 703 ms (p50 / p99), and the floor was 122 / 604. |
| The check of the promises: 44 scenarios, 645,350 calls | 62 held, with no loss or wrong answer but those that the contract counts apart. Six broke: five copies (P13), 94.6% of gets in time on busy hosts (P16), upkeep of up to 13,502 B/s (P21 to P23), and a new bare title in a gap (P60). |
| Nine of its scenarios on starved cores, at 4a1a268a | P9 broke too, and `overload` ran its client out of file descriptors. |
| [The independent check of reboots](an-independent-check-of-reboots.md), again at a8926124 and at 4089f070 | All held. |
| 3,000 storms from seed 51,000,000 (simulated) | One failed: [a late put](../bugs/a-refusal-borrowed-time.md), mended in 4089f070. 803 calms waited for a vouch. |
| Storms from 51,100,000, at 4089f070 | They found [a false 404](../bugs/a-former-keeper-was-not-asked.md) after an untrue vouch, which is open. The sweep was stopped before its 3,000th, after 300 core-minutes. |
| The sweeps and the planted bugs | Pass. |

`make quick` took 52 s. `make test` took five minutes, where the checks of cf50dd8 took 24.

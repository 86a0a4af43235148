# What is not yet checked

[The half-way check](the-half-way-check.md) ran the cases and most of the promises on 854f7b1f, and judged the tests that had changed until then. **Nothing later has had such a check.** This page lists what is still owed.

## Found, and to be mended

- **A reader in doubt can give 404 for an assistant's edition.** The check has the cause, and its diff a test.
- **Beyond a spinning disk's rate, gets are not refused at once.** At 30 a second for each keeper, 28% were neither in time nor refused within 200 ms. That was one run, on three cores.
- **A flood of puts had 6% of gets refused,** in `overload`.

## Runs

- **Nine scenarios of the promises:** `half`, `churn`, `laptops`, `lab-restart`, `busy-hosts`, `overload-lectures`, `upkeep`, `growth` and `growth-catalogue`. So P15, P23 and P28 have no verdict, and P16 only that of `cuts`.
- **A quiet host.** `everything-at-once.py` missed the 99% of 404s in a calm in both its runs, on shared cores. `power-cuts` needed nine vouches on them, and one `a-term-of-power-cuts` in three needed one.
- **Three cases** lacked a program or a setting: `alerts-page-when-labs-close`, `s3-refuses-ordinary-addresses` and `clock-a-year-ahead-passes-for-sound`.
- **The new promises that the check lists as not checked.**
- **P13 broke once in `full`,** with a fifth copy before any fault. It held in the next run, and is not traced.
- **`TestANodeWithoutUDPReachesMembersByTCP` failed once** under heavy load, and passed 14 times since. The cause is unknown.
- **`split-at-peak`** overloaded its cores in every run. `flood` and `twice` were not run after the door changed.
- **The calm,** against the limit of 5%. Small gets from a solid disk were 3 to 18% slower in two noisy series, and first reads at 1% loss had a p99 7% higher in one run.

## Tests

| Test | What it owes |
|---|---|
| `TestGetsAreInTimeWithUplinksSixtyPercentFull`, `TestALinkThatDropsItsExcessIsNotFlooded` | **Were loosened** at 3fad1d01: from 99 to 98% of the gets that cross, and from 1.5 to 1.6 times the bytes. |
| About six of `pull`'s simulated tests | They miss on other seeds, and have no rate. |
| The judge of neglect | It demands no copy of a stranded blob on a store that is over a third full. The rule spares only the reserve. |
| The scrub | Its cycle on a busy disk has no test. |
| `TestRepairHasItsShareAndItsOrderInAnOverload`, `TestRefusingProofsDoesNotKeepOthersRefused` | Their authors have restored them, at c82db232 and 231ba92f. Nobody else has read that, nor any test that changed after 854f7b1f. |

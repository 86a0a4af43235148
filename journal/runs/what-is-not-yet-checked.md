# What was not yet checked at 6cbb833a

Many changes were merged within two hours, and most were timed on shared cores. This page lists what they still owe.

## Runs

- **The older cases, on the merged code.** About 130 passed on one build or another, each beside only its own change. The ports are the diffs in this folder: `listings-at-editions`, `wipes-full-stores-and-uplinks` and `an-independent-test-of-the-fixes`.
- **`busy-processors-starve-repair` failed once** at fbc3607f, while other tests shared its core: 2,730 of 15,619 blobs were still at two copies after 70 s. Side by side on a busy host it then held for both 6cbb833a and 51aabf68, which had 178 and 22 blobs short after 60 s. So it has little margin.
- **`TestANodeWithoutUDPReachesMembersByTCP` failed once** under heavy load, and passed 14 times since. The cause is unknown.
- **P26** of the promises has no run on quiet cores: `margin-*`, `power-cuts` and `cuts`. P13 broke once in `full`, with a fifth copy before any fault, and that is not traced.
- **`split-at-peak`** overloaded its cores in every run. `flood` and `twice` were not run after the door changed.
- **The calm,** against the limit of 5%. Small gets from a solid disk were 3 to 18% slower in two noisy series, and first reads at 1% loss had a p99 7% higher in one run.

## Tests that changed, and that only their authors have judged

| Test | Commit | What changed |
|---|---|---|
| `TestRepairHasItsShareAndItsOrderInAnOverload` | 51427539 | **Its victims may no longer silence two campuses.** On seed 5 they did, and blobs stayed at one copy for ten minutes. That was taken for a darkness, and not traced. |
| `TestABlobAtRiskSoonFindsALittleRoom`, `TestCrowdedStoresDeleteSurplusCopiesUnderTheCeiling` | 51427539 | Their set-ups avoid a darkness, or wait for no lab. The limits are the same. |
| The judge of neglect | 51427539 | A stranded blob is owed a copy only where that fits a twentieth of the store. |
| `TestGetsAreInTimeWithUplinksSixtyPercentFull`, `TestALinkThatDropsItsExcessIsNotFlooded` | 3fad1d01 | Both are new, and **were loosened** as their marks came off: from 99 to 98% of the gets that cross, and from 1.5 to 1.6 times the bytes. |
| The tests of seniority, and `TestWhatAWindowMakesOfALoss` | 3fad1d01 | Deleted with their code. About six of `pull`'s simulated tests miss on other seeds, and have no rate. |
| `TestRefusingProofsDoesNotKeepOthersRefused` | fc8dfbc9 | **Weaker:** at a standing lag of 50 ms a put loses 29% of its draws, where it lost none. |
| `TestCutsNeverChange`, and the bytes of a large file | c9de304a | They allow for the manifest's proofs. |
| The tests of the scrub and of the log's rewriting | 8fa5902c, e7cbbe59 | Their fakes follow new calls. |

[The independent test](an-independent-test-of-the-fixes.md) judged the earlier changes. Its own four mends were read by somebody else, who found one gap: a player that seeks to byte 0 with no range, just after a new edition, now goes on in that edition.
The harness of rated tests was read too. It is sound about safety, but it catches only large rises in a rate of misses.

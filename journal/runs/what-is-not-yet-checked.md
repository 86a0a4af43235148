# What is not yet checked

[The half-way check](the-half-way-check.md) ran the cases and most of the promises on 854f7b1f. [An independent reader](changed-tests-and-risky-code-since-854f7b1f.md) judged the tests and the riskiest code up to 13ab0fc3.
[The cases and the promises ran again](cases-and-promises-with-freeing.md) with blocks, tags and turns. **Their list lacks freeing, logins and restricted courses.** This page lists what is still owed.

## Since ff820281

- **Freeing is off.** [Its new rule](../decisions/freeing-by-proof.md#what-is-next) has the wants, and a patch for their hand-off that must go in before format 8 is released.
- **Two mends [brought refusals](../bugs/two-refusals-that-mends-brought.md),** and [eleven judges or tests are wider](a-reading-of-the-restored-judges.md) than they were.
- **Many rows of the known issues have no marked test.** They say so.
- **The mends of what independent tests found in the first mends** have mostly had no such test themselves.
- **The cases ran once, before the wants, on a machine with a load of 100 to 350.** So they say little about time. Those that sign a wait cannot run.
- **Not run:** `make soak`, 3,000 storms, the checks of the promises on the new code, a lab's peak at full weight, twenty runs of the tests on the real clock, and an exam among thousands.
- **Two tests that once failed are not traced:** `TestANodeWithoutUDPReachesMembersByTCP` passed 30 runs beside a load, and `TestAStudentSignsInReadsLapsesSignsInAgainAndIsRevoked` ten. In the latter's failure a revoked node reported that it was refused for two seconds, and then nothing. 24 plain revocations did not show that.

What follows is of ff820281.

## Regressions

| What | Was | Is | Where |
|---|---|---|---|
| An exam's crossings of the uplinks. A smaller exam now has 1.17 for 1.62, and this one was not run again | 1.2 to 1.3 | 1.5 to 1.6 | [Races](../decisions/checks-and-rests.md#an-exams-students-raced-the-holders) |
| Small puts a second, with tags, in ranges that overlap. A later series showed no loss | 1,896 | 1,681 | [Tags](../decisions/tags-on-copies.md) |
| One `authority issue`, which paces the lab's boot | 33 ms | 40 ms | [The runs](the-lab-starts-nodes-one-at-a-time.md) |
| A lone put or 404, since it first asks a lab for a turn. A lab of v0.3.1 does not answer, which costs a second once a minute | | One more round trip | [The reading](a-reading-of-restricted-courses-and-risky-changes.md) |
| The fullest of 6,000 unequal disks, over the mean, simulated | 1.48 | 1.51 | [Placement](../decisions/placement.md#a-fourth-copy-that-no-get-could-find) |
| Seeds of 40 on which a chain of fresh laptops is late | 0 | 6 | [Uplinks](../decisions/uplinks-at-the-peak.md) |

## Targets that are missed

- **Busy uplinks.** `peak.py` exits 0 in [three runs of three](turns-and-checks-in-turn.md), but its third workload was not run. Nor were the hall's second bell and small gets run again. The usher has met no campus of over four real labs, no real TCP, and no network in mid-upgrade. The simulator of whole nodes has none.
- **Busy processors.** P16 is broken in [a restart](floods-and-full-weight-with-tags.md#busy-hosts), and [a split and a restart](../decisions/less-said-in-a-failure.md) take over twice the calm's datagrams. [The runs](a-restart-and-two-floods.md).
- **Upkeep** in a split, a heal, a reboot of every lab, a patch night, quick power cuts, and beside clones. [The runs](upkeep-among-6000-with-full-stores.md). Handshakes in a calm are no fewer.
- **Lectures.** A node's first start in a course misses by up to 0.4 s among 128 labs, and has not been timed in a larger fleet. A class with no lab crosses 1.6 times.

## Runs

- **6,000 real nodes** [do not pass](six-thousand.md#the-answer). The last run was the worst under churn, probably from starved hosts.
- **A lab of v0.3.1 that joins later** makes `health` [count freed blobs as lost](deleting-what-is-live.md). It has no marked test.
- **P12 broke once,** [probably by the judge's fault](cases-and-promises-with-freeing.md). `everything-at-once.py` has not run since 854f7b1f, when it missed the 99% of 404s in a calm on shared cores.
- **A thousand storms** on one tree, and `make soak`.
- **Five storms of 1,400** [broke a promise](upkeep-among-6000-with-full-stores.md#storms), and none is traced to its end.
- **6,000 simulated nodes** on a second and a third seed, and with 1,200 labs.
- **Twice the best load** among 3,000, `flood` as it is written, and `split-on-busy-processors`.
- **Full weight in turn with v0.3.1, on quiet cores,** since tags and blocks. [Single runs](floods-and-full-weight-with-tags.md#full-weight) missed the limit on upkeep twice, by up to 5%.
- **Freeing:** 3,000 storms on one build, and full weight since its sweep was slowed, or with 100,000 courses. One storm in 80 breaks some promise, and [most of those are not traced](../decisions/freeing.md#what-was-run).
- **Door keys and logins** above ten nodes, and with a university's own provider.
- **[Restricted courses](../decisions/restricted-courses.md)** on slow links, and an exam that 5,000 nodes wait for. A large `publish` that took five seconds too long there is not traced. **[The first start](../decisions/a-first-start.md)** has met no real desktop or systemd.
- **Windows and macOS.** No node has run on either. [Wine 10](../bugs/faults-on-windows-and-macos.md) runs the commands and most tests of files, but opens no UDP socket.
- **P13 broke once in `full`,** with a fifth copy before any fault. It is not traced.
- **Kept sessions** have had one short reading by somebody who did not write them, which found nothing. The overlay has not been simulated with 600,000 nodes again.
- **[A cold start of 60,000 simulated nodes, and the lab's `churn`](../decisions/first-nodes-of-a-boom.md#two-runs-with-the-changes-at-134a4043)** pass 8,800 B/s, untraced.

## Tests

| Test | What it owes |
|---|---|
| Two of `pull`'s simulated tests | They are rated against b0df8154, since the release lacks them. |
| `TestAChainOfFreshLaptopsAddsLittleToAFetch` | It is rated against 854f7b1f, and not the release. |
| `TestABlobAtRiskHasItsShareOfALinkThatACrowdFills` | It keeps a baseline that it may no longer need. |
| `TestTinyGetsStayInTimeBesideProofs` | Its baseline is from after the blocks. On 13 seeds, 5 missed before them and 7 after. |
| `TestFullStoresAreAsPutsAndRepairLeaveThem` | Its labs now close at night, since others no longer send a fourth copy off the list. Nobody else has checked that. |
| `TestStrandedBlobsHaveATenthOfAnOverloadedProcessor`, and two stories of freeing | They were loosened on the day that they were written. The first passes without its mend. |
| Changes after 13ab0fc3 | Only [some since b0df8154](a-reading-of-restricted-courses-and-risky-changes.md) have had an independent reading. It leaves a doubt about call-ups, and names weaker tests. |

# The journal: runs

`tools/index-journal` writes this list.

- [Every target of the campus, at full size](a-campus-at-full-size.md)
- [An independent check of the changed tests, and of proving each block](a-check-of-the-changed-tests.md)
- [A check of the changes to upkeep and speed](a-check-of-the-changes-to-upkeep-and-speed.md)
- [An independent reading of restricted courses, changed tests and risky changes](a-reading-of-restricted-courses-and-risky-changes.md)
- [A reading of the restored judges](a-reading-of-the-restored-judges.md)
- [A restart and two floods among 2,400 processes](a-restart-and-two-floods.md)
- [A review of the replaced tests and the judge's excuses](a-review-of-replaced-tests-and-excuses.md)
- [A student's and a lecturer's day: each promise, run](a-students-and-a-lecturers-day.md)
- [`afternoon` and `lecture-hall`, for v0.3.0](afternoon-and-hall-for-v0.3.0.md)
- [An independent check of homes, relays, caches and courses](an-independent-check-of-homes-and-courses.md)
- [An independent check of the rule for reboots](an-independent-check-of-reboots.md)
- [An independent check of the last changes](an-independent-check-of-the-last-changes.md)
- [An independent test of the fixes to losses and wrong answers](an-independent-test-of-the-fixes.md)
- [An operator's day: each promise, run](an-operators-day.md)
- [Benchmarks](benchmarks.md)
- [The boot of 60,000 real nodes](boot-of-60000.md)
- [Boots and upkeep before the release](boots-and-upkeep-before-the-release.md)
- [Days and nights of 60,000 nodes and 400 TB](capacity.md)
- [The cases and the promises, with freeing and turns](cases-and-promises-with-freeing.md)
- [Changed tests and risky code since 854f7b1f](changed-tests-and-risky-code-since-854f7b1f.md)
- [Verdicts of the check of the promises, seed 101](check-seed-101.md)
- [Verdicts of the check of the promises, seed 102](check-seed-102.md)
- [Verdicts of the check of the promises, seed 201](check-seed-201.md)
- [Verdicts of the check of the promises, seed 202](check-seed-202.md)
- [Verdicts of the check of the promises, seed 203](check-seed-203.md)
- [Verdicts of the check of the promises, seed 204](check-seed-204.md)
- [Verdicts of the check of the promises, seed 205](check-seed-205.md)
- [Verdicts of the check of the promises, seed 206](check-seed-206.md)
- [Verdicts of the check of the promises, seed 207](check-seed-207.md)
- [Verdicts of the check of the promises, seed 209](check-seed-209.md)
- [The check of the fixes to cf50dd8's nineteen bugs](check-seed-5101.md)
- [The consortium's checks, after the homes and the one account](check-seed-5201.md)
- [An hour of trying to delete what is live](deleting-what-is-live.md)
- [The fixes to publishing, fetching, orders, names and upgrades, checked independently](everyday-fixes-checked.md)
- [The final check](final-check.md)
- [First reads among 6,000 simulated nodes, and a hall of 500](first-reads-6000.md)
- [Floods, busy hosts and full weight, with tags and blocks](floods-and-full-weight-with-tags.md)
- [Cuts and spinning disks at full weight, beside v0.3.1](full-weight-in-turn.md)
- [A thousand nodes at full weight](full-weight.md)
- [Lecture halls on real processes](halls.md)
- [Health, lost blobs and ok-to-stop, against the disks](health.md)
- [Homes and the one account, on 6,000 real nodes](homes-on-6000.md)
- [Three independent tests of 67a7643f, three of its fixes, and their leads](independent-tests-of-67a7643f.md)
- [Three independent tests of eae2c03a, and their leads](independent-tests-of-eae2c03a.md)
- [Three independent tests of 83ccac27, and their leads](independent-tests-of-v0.3.0.md)
- [Lectures, pages and an exam, in turn with v0.3.1](lectures-in-turn.md)
- [The consortium's cases after listings moved to `@editions/`](listings-at-editions.md)
- [The public port and S3, measured](public-and-s3.md)
- [Publish and fetch, before and after the second reading and the receipts](publish-and-fetch-before-and-after.md)
- [Random terms of a restricted course](random-terms-of-a-restricted-course.md)
- [The rule for reboots on real processes](reboots-on-real-processes.md)
- [Repair's shares and TCP's, with the shared window](repair-and-tcp-beside-one-window.md)
- [The new tests of repair, against the code before their fixes](repair-tests-against-the-old-code.md)
- [On real machines](scale.md)
- [Six thousand real nodes, with blocks of keepers](six-thousand.md)
- [60,000 real nodes through every failure](sixty-thousand.md)
- [Six full keepers on spinning disks](spinning-disks.md)
- [Storms, sweeps and promises, as the account became hard](storms-and-promises-under-the-hard-account.md)
- [Storms under the rule for reboots](storms-under-the-rule-for-reboots.md)
- [Storms and sweeps, with a bounded wait for room](storms-with-a-bounded-wait.md)
- [Simulated tests on other seeds, at 51aabf68](tests-on-other-seeds-at-51aabf68.md)
- [What became of each simulated test under the rule for reboots](tests-under-the-rule-for-reboots.md)
- [The check of v0.3.0](the-check-of-v0.3.0.md)
- [The check of v0.3.1, and what its fixes cost](the-check-of-v0.3.1.md)
- [The cost of each call](the-cost-of-each-call.md)
- [The half-way check, at 854f7b1f](the-half-way-check.md)
- [The lab starts nodes one at a time](the-lab-starts-nodes-one-at-a-time.md)
- [The last independent check](the-last-independent-check.md)
- [The main job at 90d8565a, in turn with v0.3.1](the-main-job-in-turn.md)
- [The page on 10 files and on 100,000](the-page.md)
- [The table of calls, for v0.3.0](the-table-of-calls.md)
- [The peak and the calm with an usher and checks](turns-and-checks-in-turn.md)
- [Upkeep among 6,000 nodes with full stores](upkeep-among-6000-with-full-stores.md)
- [Upkeep on 6,000 real nodes](upkeep-on-6000.md)
- [Upkeep with blocks, receipts and the roster on disk](upkeep-with-blocks-and-receipts.md)
- [What is not yet checked](what-is-not-yet-checked.md)
- [What the fixes cost a first read](what-the-fixes-cost-a-read.md)
- [Where the time goes among 60,000 nodes](where-the-time-goes.md)
- [Wipes, full stores and narrow uplinks, on real processes](wipes-full-stores-and-uplinks.md)

# The journal: runs

`tools/index-journal` writes this list.

- [An independent check of the rule for reboots](an-independent-check-of-reboots.md)
- [An independent check of the last changes](an-independent-check-of-the-last-changes.md)
- [Benchmarks](benchmarks.md)
- [Days and nights of 60,000 nodes and 400 TB](capacity.md)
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
- [The fixes to publishing, fetching, orders, names and upgrades, checked independently](everyday-fixes-checked.md)
- [The final check](final-check.md)
- [The public port and S3, measured](public-and-s3.md)
- [Publish and fetch, before and after the second reading and the receipts](publish-and-fetch-before-and-after.md)
- [The rule for reboots on real processes](reboots-on-real-processes.md)
- [The new tests of repair, against the code before their fixes](repair-tests-against-the-old-code.md)
- [On real machines](scale.md)
- [Storms under the rule for reboots](storms-under-the-rule-for-reboots.md)
- [What became of each simulated test under the rule for reboots](tests-under-the-rule-for-reboots.md)
- [What the fixes cost a first read](what-the-fixes-cost-a-read.md)

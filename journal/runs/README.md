# The journal: runs

`tools/index-journal` writes this list.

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
- [The final check](final-check.md)
- [The new tests of repair, against the code before their fixes](repair-tests-against-the-old-code.md)
- [On real machines](scale.md)
- [What the fixes cost a first read](what-the-fixes-cost-a-read.md)

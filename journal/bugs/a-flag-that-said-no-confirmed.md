# A flag that said "false" confirmed

**How it showed.** After a restore of every lab, a script truthfully ran `authority vouch --no-disk-was-restored=false`. The vouch was signed, and acknowledged blobs got 404. `--withdraw=false` vouched too, and `reopen --not-restored=false` revived a spent token.
An independent reading of the commands found it, and showed it on real processes.

**Cause.** The parser's `required` means that a flag was given, not that it is true. No command read the field.

**Fix.** `checkFlags` refuses any required switch that ends up false, before a command runs. So the rule also covers `course withdraw --all=false`, and whatever is added later. `--they-are-gone` and `--erase-parts` were always read by their value.

**Cost.** None.

**Test.** `TestAFlagConfirmsOnlyWhenItIsTrue`.

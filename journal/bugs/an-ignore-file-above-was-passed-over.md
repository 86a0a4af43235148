# An ignore file above the published folder was passed over

**How it showed.** `publish course/week-1` sent what the course's ignore file lists, if Notepad had saved that as `.driftwoodignore.txt`, or if `week-1` was a link to another disk. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** Misnamed files were looked for only inside the folder, and only the parents of the resolved path were read.

**Fix.** The parents of the path as typed count too. At first they simply came last, and a second test had a common parent's `!*.pdf` let an exam in. Now the two sets are judged apart, and what either leaves out stays out. The usual slips in the name are looked up in each parent, since a parent may be too large to list.

**Cost.** None.

**Test.** `TestAMisnamedIgnoreFileAboveIsNamed`, `TestALinkedFolderKeepsTheRulesAboveTheLink`, `TestALinkLetsNothingInThatIsListedAboveItsTarget`.

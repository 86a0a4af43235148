# An ignore line matched less than in Git, so solutions were published

**How it showed.** `solutions-[[:digit:]].pdf`, `NAME***`, `solutions\*`, and a line appended to a file from Windows each matched nothing. `publish` exited 0, and students read the solutions. Found by independent tests of the commands. A review added that `solutions/` missed `Solutions/` on disks that ignore case, and that a listed folder could be published by itself.

**Cause.** The glob library has another dialect than Git. A second byte order mark, or UTF-8 read as UTF-16, became part of a pattern. Nothing said that a line had matched nothing.

**Fix.** `glob.go` matches as Git does. Each line is read both byte by byte, as Git does, and as its writer meant it. It leaves out what either reading matches, and a `!` line lets in only what both do, so no leniency can publish more than Git. Case is ignored where the ignore file also opens under its name in capitals. Uploads are [read both ways](the-page-let-in-another-case.md).
Lines that matched nothing are named. `\*`, `\?`, a root that is itself listed, and an unmatched line of a UTF-16 file that looks like another encoding are refused.

No library was found that does this: go-git's was rejected [before](../decisions/publish-leaves-out.md), and sabhiram/go-gitignore has had no release since 2021 and was not tried. Ignoring case everywhere was rejected, since on Linux `build` would drop `BUILD`. The first matcher missed `**\/`, which the random test found.

**Cost.** 180 lines for one dependency. A UTF-16 file with an unmatched line in, say, Chinese must be saved as UTF-8. Every rule is now tried on every path; that was not measured.

**Test.** `TestNothingIsPublishedThatGitLeavesOut` (`-ignore-seeds 300` passed against Git 2.39), and the others in `ignore_test.go`. Case was also tried by hand, on exFAT.

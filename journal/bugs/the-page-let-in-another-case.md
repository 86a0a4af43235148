# The page let in a name of another case

**How it showed.** With `*.pdf` and `!L*.pdf`, the page published `lab-solutions.pdf`, which Git and `driftwood publish` leave out on Linux. Found by an independent test of [the fix that brought it](an-ignore-line-matched-less-than-in-git.md).

**Cause.** A browser does not say whether its disk ignores case, so uploads always ignored it. That leaves out more by a plain line, but lets in more by a `!` line.

**Fix.** An upload reads each line for both kinds of disk. It leaves out what any reading matches, and lets in only what all do. Keeping case just in `!` lines would not do, since `[!L]*` need not match more when case is ignored.

**Cost.** In a browser, a `!` line must have the exact case on every disk. Each line is matched twice; not measured.

**Test.** `TestAnUploadLeavesOutWhatEitherKindOfDiskWould`.

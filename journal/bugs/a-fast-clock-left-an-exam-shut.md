# A fast clock left an exam shut

**Found by** an independent reading, and shown on real processes behind a proxy that plays the fast clock.

**How it showed.** `course open --at` on a machine whose clock was over five minutes ahead ended with "too early", and never opened the exam.

**Cause.** The wait for the other machines' clocks was an ordinary "retry later", and so ended with `--retry`.

**Fix.** The command goes on for as long as that is the reason.

**Test.** `TestAClockThatIsFarAheadOnlyDelaysAnOpening`.

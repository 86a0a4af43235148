# A timed opening gave up at a restart

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** `course open --at` exited if the node restarted across the hour, or if the assistant added a student just then.

**Cause.** It tried again only for "too early".

**Fix.** It goes on through whatever may pass, and says why once a minute. Any command that only makes a new envelope begins again if another machine gets in first.

An independent test of this fix found that `--at` took the job at a node that had not been restarted since the upgrade, and failed at the hour. It now also prepares the opening at once, and refuses such a node (`TestATimedOpeningRefusesANodeThatWouldFailAtTheHour`).

**Cost.** `--retry` no longer ends a timed opening.

**Test.** `TestATimedOpeningOutlastsASilentNodeAndAnotherChange`.

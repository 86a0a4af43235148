# Calm puts leave five copies where few labs stay on (open)

**Found by** an independent test of the core, on real processes.

**How it shows.** Among 48 labs, three neighbours on the ring stay on. Of 300 blobs, 118 to 165 end with five copies (measured).

**Cause.** A put chooses among its key's 24 keepers. If none of those stays on, repair adds two copies on labs that do, so that the blob can be read at night despite a crash.

**Why it stays.** Dropping the second of those would trade gets at night for room. Letting a put reach beyond its key's keepers changes where gets find new blobs, and was not tried.

**Test.** `TestPutsLeaveFourCopiesWhereFewLabsStayOn`, marked.

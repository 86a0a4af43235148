# Calm puts left five copies where few labs stay on

**Found by** an independent test of the core, on real processes.

**How it shows.** Among 48 labs, three neighbours on the ring stay on. Of 300 blobs, 118 to 165 end with five copies (measured).

**Cause.** A put chooses among its key's 24 keepers. If none of those stays on, repair adds two copies on labs that do, so that the blob can be read at night despite a crash.

**Fix.** If under two of a key's keepers stay on, the put also considers so many of the next 24 (`placement.WithStayers`). Where there are none either, and repair finds some, the [put's surplus is deleted](b4-five-copies.md).

**Cost.** Such a put needs one more list of keepers, and a get's first guess finds its blob less often.

**Test.** `TestPutsLeaveFourCopiesWhereFewLabsStayOn`.

# A day's rounds were counted with the looks at the title

**Found** as a failure of `TestWatchingCostsAListingEveryTenMinutesAndAReaderHastensIt` in about one run of 150.

**Cause.** The test was wrong. Its range, 115 to 193, was that of a day's rounds, but it also counted the two listings of each hourly look at the title. So it expected about 188.

**Fix.** It counts the two apart: 130 to 158 rounds, and 24 looks at most. It passed 300 runs, and somebody who did not write it found it no weaker.

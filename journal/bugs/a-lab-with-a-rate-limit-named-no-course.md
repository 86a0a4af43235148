# A lab with a rate limit named none of its courses to a cut-off campus

**How it showed.** A campus's lab machine had `upload-limit = "2MB"`, as in the manual's example, and followed twelve courses. Once the campus was cut off, its students could not open them by name. Found by an independent test, on real processes.

**Cause.** One rule said both that readers are not sent to a slow node, and that it answers no inquiry. But an inquiry comes only when the usual sources have failed.

**Fix.** A lab machine answers an inquiry, and lends what it has whole, whatever its limit. Homes still send nobody to it.

**Cost.** A reader whose holders are late may take a blob from such a lab, at its limit.

**Test.** `TestACutOffCampusReadsFromALabThatHasARateLimit`.

# A blank line in a list took a whole course down

**Found by** independent tests of the operator's tools, on real processes.

**How it showed.** A script named files as `KEY/PATH`, from a list with a blank line. `KEY/` erased the edition's root for good, with exit 0. Lists from Windows were refused, with errors that named no cause.

**Cause.** An empty path counted as the bare key, which may be a folder's. Nothing removed a byte order mark or a carriage return, or took a sum in capitals.

**Fix.** Only the key alone is the bare key, and those three are put right first. It costs nothing.

**Test.** `TestAListOfTakedownsMayComeFromWindowsButNamesNoCourseByABlankLine`.

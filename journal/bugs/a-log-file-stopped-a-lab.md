# A log file on a read-only disk stopped a lab

**How it showed.** With `log-file` set, a lab whose disk had turned read-only exited at every start, and its copies were out of reach. Found by an independent test of the operator's tools.

**Cause.** A log that could not be opened was fatal. On a frozen disk the start would have waited for it.

**Fix.** The log's own goroutine opens the file. While it cannot open or write it, lines go to standard error, after one that says why, and each tries the file again.

**Cost.** A mistyped `log-file` no longer stops a start.

**Test.** `TestALogFileThatCannotBeOpenedLosesNoLineAndIsUsedOnceItCan` in `internal/host`.

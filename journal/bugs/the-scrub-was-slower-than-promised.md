# The scrub of a full store took 104 hours

**How it showed.** An independent test of the operator's tools counted the files that a lab with 500,000 copies opened. The promise is 72 hours.

**Cause.** Each check was timed from the end of the last, and then waited for the next beat, so 518 ms became 750.

**Fix.** It is timed from when the last was due. A scrub that has fallen behind catches up two seconds at most.

**Test.** `TestTheScrubOfAFullStoreTakesNoLongerThanItsCycle`.

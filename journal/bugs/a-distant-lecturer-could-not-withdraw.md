# A distant lecturer could not withdraw a shared course

**How it showed.** With round trips of 450 ms, `course withdraw --all` failed at every try. Found by an independent test of [the fix that made it take two editions](a-refused-withdrawal-hid-a-later-edition.md). `unshare` had failed so before.

**Cause.** Both editions had to fit into one call, and each try began with the first again.

**Fix.** An edition that was drafted in time is finished after its call has been refused, and so is a second that directly follows it. The next try then only stores the last record again.

**Cost.** A change that got 503 may take effect up to a minute later, and the node's next change to that course waits for it. It cannot undo one that was acknowledged meanwhile.

**Tests.** `TestARepeatedChangeGetsThroughOnALinkTooSlowForOneCall` in `internal/course/names`. `TestAChangeThatOutlastsItsCallUndoesNoLaterOne` guards the fix.

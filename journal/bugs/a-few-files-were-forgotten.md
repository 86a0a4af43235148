# A drain forgot a few files that went while the node was down

**How it showed.** Some files were moved out of a stopped node's store, and more stayed. After a rewrite of the log and one more restart, `drain` no longer looked for them, though they might be last copies.
Found by an independent check of [an earlier fix](drain-of-an-unmounted-store.md).

**Cause.** The log told of each copy, but not of its deletion. So a start had to guess: if most files were missing their volume was away, and otherwise they had been given up. That guess had been patched three times.

**Fix.** The guess is gone. The log now tells of each copy that the node gives up, and any other that the store lacks stays missing until it is stored again, or a drain finds its blob safe.
Nobody waits for that record to be synced: without it a drain only looks for one blob more. A crash can also undo the deletion, so a start logs each file that the log lacks or takes for given up.

The record is the copy's usual one, with a byte after it. A new kind of record would have made 5c20fcf take the log for damaged. It keeps the other holders, or a file that comes back would pass for a last copy.

**Cost.** About 70 bytes of the log for each deletion (reckoned). The data format keeps its number, and no message changes.
An older program's log does not say what it gave up since its last rewrite. Those copies now count as missing until a drain has looked for each, once, and take 34 bytes of the log meanwhile.

**Limits.** The log cannot tell of a copy that came in the last seconds before a power cut. If its file is taken away before the next start, it is not missed. Nor is any, if the journal goes with the files.

**Tests.** `TestAFewFilesThatWentWhileTheNodeWasDownAreNotForgotten`, `TestADrainWaitsForOneFileOfSeveralThatWentTwoStartsAgo` and `TestOnlyACopyThatWasGivenUpIsNotMissed`.

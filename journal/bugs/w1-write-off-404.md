# W1: a write-off turned a doubt into a false 404

Found by an independent review of 7103b56.

**How it showed.** Acknowledged blobs got 404 after a write-off: of a bystander once every disk was emptied, of a dead keeper after the other campus's rollback,
or of keepers that had only agreed to a change. Once an old edition was called confirmed.

**Cause.** The leader handed off in the name of the written-off machines, and the history then proved absence as if they had passed their keys on. So did a history that started afresh.

**Fix.** The history gets a mark, a *gap*, when the machines that are given up were a quorum by themselves, and whenever it starts afresh (`quorum/gap.go`).
Marks are merged with the history, so nobody learns of the retirement without them. A search that meets one, in the key's partition or its fallback, ends in a 503 that says so,
and a listing is not complete. `client.Retry` stops at that error.

A rogue must not leave a gap for ever. A report that brings one is believed if the node's own orders explain it, and else on two keepers' word. [S7](s7-one-rogue-keeper.md) has the rest.

**What an independent check then found.** Just after a power cut, `write-off` without ids named machines that were running but no keepers yet, and so left a gap for ever.
The command now waits out the node's first ten seconds, calls the roll, and names nobody who answers with its own disk. And a leader waits for the hand-off of any follower that answers, named or not
(`TestAWriteOffNamesNobodyWhoAnswers`, `TestAWriteOffWaitsForTheWordOfThoseThatAnswer`).

**Cost.** In a gap, absent keys get 503 and names are unconfirmed, for ever. The link's version is 6 and the data format 4, since an old node would hand off without the mark:
all machines must be upgraded together. A write-off that the old program obeyed is [marked at the upgrade](gaps-across-the-upgrade.md).

**Tests.** `TestAWriteOffLeavesAGapOnlyWhereAKeyMayBeHidden`, `TestAHistoryThatStartsAfreshDeniesNothing` and `TestAForgedGapOutlastsNeitherItsForgerNorAVouch` in `internal/sim/storm`.
`TestFoldersOfFormat3StartWithNothingLost` in `internal/node` starts folders that 7103b56 wrote.

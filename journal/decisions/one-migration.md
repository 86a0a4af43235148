# Old data formats in one place

**The problem.** Formats 2 and 3 lived on as flags in the quorum rule (`Legacy`, `Marginless`), as optional tails in three decoders, and as a step that the node took for each old order.
Four known issues existed for them alone. Format 1, the only one with a release, was refused.

## Formats 2 to 4

| Option | For | Against |
|---|---|---|
| Rewrite the folder once, and then raise `format` | The obvious way. | Two files must change together, and `format` may be damaged without stopping a node. It needs room for a second journal, 100 MB on a full lab, and a full disk must still start. Not built. |
| Drop the old histories, and start afresh | No old decoder. | A fresh history is a gap for ever. Not built. |
| **Give each changed record a new kind, and translate while replaying** | Nothing is written, so nothing can be half done. | Old records are translated at each start until the next compaction. |

The rule no longer knows of formats. A translated configuration carries its quorum as two numbers, since an old one really did take smaller quorums.
They are fixed even where today's formula gives the same, so that the formula may change. `testdata/quorums.txt` has one configuration for each threshold that cf50dd8's own code gave among 200,000 random ones.

The archives for the test were written by the old programs themselves: calm networks of each format, one with a gap that awaited a vouch, one with a campus closed, and two after write-offs.
The test deletes every copy of one blob, so that only its translated record keeps it from a 404.

**A wrong guess.** The link's version could not simply go from 7 to 8: shifted into the first byte it is `0x80`, which belongs to the transfer of bodies. It now wraps, to `0x00`.

## Format 1

Its credentials have another layout, and its ledgers have no counterpart in today's histories, so no node can go on from it. `driftwood import` puts its copies into a new network.

Large files are found by their sums through hints. The first draft read the old hints, but a hint does not name its sum, so it needs its manifest, which may be in a folder that is imported later.
The import now makes a hint for each manifest that it puts, which works in any order.

Names are printed, and not claimed. The importer would become the owner of every course, and no lecturer could publish the next edition.

## Tests that were replaced

`TestFoldersOfFormat3StartWithNothingLost` and `TestAWriteOffByTheOldProgramLeavesAGapAtTheUpgrade` are now rows of `TestFoldersOfOldProgramsOpenWithNothingLost`. The second used to hand a backdated order to upgraded nodes, and now starts from folders that obeyed a real one.
`TestAWriteOffThatTheOldProgramSignsAfterTheUpgradeIsRefused` went with its code: such an order is now obeyed as any other write-off.

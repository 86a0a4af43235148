# L11: a node destroyed the files in its `--data`

**How it showed.** Found by an independent review of 7103b56. Started on a folder that was in use for something else, a node emptied its `cache/` and `spool/`, deleted `store/thesis.tmp`, and overwrote `journal` and `orders`.

**Cause.** Any folder was taken for the node's own, and whatever it did not recognise there for damage.

**Fix.** A folder without a format file is refused, untouched, if it has anything under a name that a node writes. `authority found` checks the same, since it works only once.
A folder that has lost only its format file is known by its copies or its journals' marks. In its own folder a node clears away only names that it could have given.

**Cost.** A node's folder that has lost its format file, both marks and every copy must be emptied by hand. No format or message changes.

**Tests.** `TestAFolderWithSomebodyElsesFilesIsRefusedUntouched`, `TestANodeClearsAwayOnlyItsOwnFilesAndOutlivesItsFormatFile`.

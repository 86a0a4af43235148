# Two orders left something out, and exited 0

**Found by** an independent test, on real processes. Neither option was in a release.

**`authority revoke --from`** took every line that began with `#` for a comment. A spreadsheet writes `#N/A` where a formula has failed, so the row `#N/A,ID` was passed over and its member stayed.
A comment's `#` now stands alone or before an id. Any other line that begins with one is refused, since `#Ann,ID` may as well be a row that was commented out. Test: `TestAListOfIDsIsReadAsPeopleSaveItOrRefused`.

**`authority takedown NAME/FILE --all-editions`** did not see an edition that is a single file with no name, as v0.3.1 published one. It erased the later versions, and that one stayed readable.
Nobody can tell whether it is the same file, and a takedown is for good. So the command now erases nothing, and lists that edition with the others. Test: `TestNoTakedownOfAllEditionsPassesOverAFileThatHadNoName`.

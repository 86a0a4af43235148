# The operator's lists and sizes were misread

**Found by** an independent test of the operator's tools, and one of inputs from the outside world.

**How it showed.** `revoke --from` passed over `Ada,#N/A` near the top of a list, revoked the rest and exited 0. `authority quota 1,5GB` signed 15 GB, and `500.000` signed 500 bytes.

**Cause.** Any number of lines with no digit counted as the heading. And `quota` had its own parser of sizes.

**Fix.** Only the first line can be a heading, and not if it has a spreadsheet's error or ends in an empty cell. The command says which line it took for one. `quota` uses the parser that every other size does.

**Cost.** A list with a title above its heading is refused, with the line.

**Tests.** Four new rows of `TestAListOfIDsIsReadAsPeopleSaveItOrRefused`, and `TestAQuotaIsReadLikeAnySizeAndNumberedOnlyByANodeThatHasCaughtUp`. Both scripts pass on three seeds, and so do their controls.

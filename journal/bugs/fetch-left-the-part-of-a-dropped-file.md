# `fetch` left the part of a file that the next edition dropped

**How it showed.** After Ctrl-C, 22 MB of a withdrawn lecture stayed for good in a hidden file, with its folder. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** A file entered the receipt only once it was whole.

**Fix.** It enters when its partial file is made, and pruning removes that too.

**Cost.** None. Parts that earlier versions left are not found.

**Test.** `TestThePartOfADroppedFileGoesWithItsFolder`.

# A killed `fetch` left empty hidden files

**How it showed.** A fetch of 1,500 small files was killed, and the next edition lacked them. 13 copies of 15 kept up to nine empty partial files for good. Found by an independent test of the clients, on real processes.

**Cause.** The partial file was made before its path entered the receipt. Also, a part was kept if the next edition had the file's earlier bytes again.

**Fix.** The path enters first, and pruning removes the part of every version that is dropped.

**Cost.** None.

**Test.** `TestThePartOfAFileGoesThoughItsFetchEndedAsItWasOpened`. The script that showed it now finds no file in 15 copies.

# W4: the data folder of another network

**How it showed.** Found by an independent review of 7103b56. Three machines of a pilot network were enrolled in the real one, and kept their folders.
Half of all puts were then refused, or, after a write-off of the pilot's other machines, acknowledged blobs got 404.

**Cause.** Nothing tied a folder to a network. Histories are not signed, and the pilot's had the higher floor, so they retired the true ones.

**Fix.** The file `network` holds the authority's key, and a node with another key refuses the folder before it changes anything there.
A folder without that file, as all of 7103b56 are, is judged by its orders: every node has at least the one that founded its network, and those are signed.
So an old folder is refused by another network, and starts in its own. A prepared folder is marked only once its founding record has been checked.

**Not covered.** A folder that an older version has already run in two networks has the orders of both, and starts in whichever comes first.
Nor is a `journal` noticed that somebody has copied alone into another network's folder.

**Cost.** One small file. After `join --replace` into another network, the old folder must be moved away. The error says so.

**Test.** `TestAFolderStartsInItsOwnNetworkAndInNoOther` in `internal/node`.

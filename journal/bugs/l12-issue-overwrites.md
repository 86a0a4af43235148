# L12: `authority issue` overwrote a credential

**How it showed.** A second `issue` with the same `--out` replaced the first node's only private key without a word. Found by an independent review of 7103b56.
Looking for more of the kind showed that `doctor` overwrote and deleted any file named `doctor` in the data folder.

**Cause.** Both wrote in place of whatever was there.

**Fix.** `issue` creates its file, and refuses if there is one. An empty file does not count. A credential of another network, as when a pilot's machines are enrolled again,
is set aside under a longer name. `doctor` gives its probe a random name.

**Cost.** A script that issues over an old credential must remove that first.

**Test.** `TestIssueOverwritesNothing`.

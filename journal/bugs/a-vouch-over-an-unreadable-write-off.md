# A vouch passed over a write-off that it could not read

**How it showed.** Restored labs were written off under sudo, through a lab that was cut off. The operator then vouched at another lab, from an account that could not read the write-off's file. The vouch covered the restored disks, and acknowledged blobs got 404. A damaged file did the same.
An independent reading found it, and showed it on real processes.

**Cause.** The authority took an order that it could not read or list for one that it had never signed. It did the same in three more places: an unlistable `orders/` had no standing vouch to withdraw, a damaged line of `members.log` named nobody, and a failed sync of a folder was ignored.
That log was never synced, and a line that a crash had torn swallowed the next member's.

**Fix.** One function lists the orders, and one reads them. Both give all or an error, and then nothing is signed. `members.log` is synced before a certificate leaves, each entry begins on a line of its own, and a damaged line stops `write-off` with its number.

A first draft also refused a write-off where `members.log` does not exist. But a backup from before the first member has none, and the contract says that every write-off is taken. There the command says that it cannot tell who is out of reach.

**Cost.** Two syncs for each certificate, not measured. A damaged file needs the operator before the next vouch or write-off.

**Tests.** `TestNothingIsSignedOverAFileThatCannotBeRead` and `TestTheListOfMembersIsWholeOrRefused`. No test cuts the power under the log, or fails a folder's sync.

# H5: a restored authority renewed nobody

**How it showed.** The manual says to back the authority up right after `found`. Restored from that, it refused every member that had joined by token, and they all expired.
Found by an independent review of 7103b56.

**Cause.** A renewal needs the member's record, with its lease and its end, and only the authority's folder had that.

**Fix.** Each grant carries a receipt: the record, signed with the member's id. A member shows it when it renews, and the authority writes a missing record again from it.
To renew on the certificate alone would have let a membership that was meant to end go on for ever.

**Cost.** A credential grows by about 250 bytes, in a field at its end that older programs pass over. One that was last renewed by 7103b56 has no receipt until its next renewal.
A restored authority also renews members that were revoked after the backup. The nodes still refuse those, since they keep the order.

**Test.** `TestAnAuthorityFromAnOldBackupRenewsOnTheSameTerms`.

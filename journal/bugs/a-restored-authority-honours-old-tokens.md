# A restored authority honoured tokens that had been spent or withdrawn

Found by an independent check of the operator's tools. Uses and withdrawals are files in the authority's folder, so a backup does not have the later ones.
Nothing else knows of them, and a restored folder looks like one that was only stopped. So no fix is possible in the program. The manual now says to delete `invitations` after a restore, which ends every open token.
That costs the tokens that were still good. There is no test, since a restored folder has the very bytes of one from before the use, in which the token must work.

`TestAnAuthorityFromAnOldBackupHonoursNoSpentToken` shows it. A fix was possible after all: [sealed invitations](../decisions/sealed-invitations.md).

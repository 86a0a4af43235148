# Revoking a mistyped id succeeded

**Found by** an independent test of the operator's tools.

**How it showed.** With one wrong digit `authority revoke` reported success, and the member went on publishing.

**Cause.** The command never looked at `members.log`.

**Fix.** It fails if the id is not there, or that file cannot be read. It gives the order first and says so, because a restored authority lacks its later members and must still be able to expel them. An order for nobody does no harm.

**Cost.** A script that revokes such a later member sees exit code 1.

**Test.** `TestRevokingAnUnknownIDFailsButGivesTheOrder`. Two older tests revoked made-up ids and expected success. They now revoke members.

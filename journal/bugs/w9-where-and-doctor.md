# W9: `where` and `doctor` were sure while in doubt

**How it showed.** For a blob whose holders were all dead, `where` succeeded with no holders and a size of 0. On a laptop that had lost the ring, behind a firewall or by its revocation,
every get was 503, and `status` and `doctor` found nothing wrong. Found by an independent review of 7103b56.

**Cause.** `where` took a record for an answer. A node reported being alone or refused only until it had first been ready.

**Fix.** `where` succeeds only if a holder has answered, and otherwise gives the reason that a get would. A node reports `alone` or `refused` whenever it has heard no gossip for 30 s.

**Cost.** A script that polls `where` sees exit code 4, where it saw an empty list.

**Tests.** `TestWhereIsInDoubtWhenNoHolderAnswers` and `TestANodeThatHasLostTheRingSaysSo`.

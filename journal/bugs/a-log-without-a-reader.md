# A log that nobody read killed a node, and hung the enrolment server

**How it showed.** An independent test on real processes ended the reader of a node's log, and the next line killed the node. With the enrolment server's log pipe full, `join` hung and spent its token.

**Cause.** Go ends a process that writes to a broken pipe on standard error. The server wrote its log directly, between granting a credential and answering.

**Fix.** The log that never waits now catches that signal, and the server uses it too.

**Cost.** The server drops lines once a thousand are waiting.

**Tests.** `TestANodeOutlivesTheReaderOfItsLog` and `TestEnrolmentGoesOnWhileNobodyReadsItsLog`.

# H9: a large put, `/files/` and the commands answered late, or never

**How it showed.** A put of 64 MiB that could not succeed was refused after 134 s. Seven commands waited for ever on a paused node.
Both were found by an independent review of 7103b56. Looking for more of the kind showed that `/files/` tried each of its steps for 15 s before it said 503.

**Cause.** A put was given its bytes' time on a slow link whether or not any moved. The client had no time-out, since a call may rightly take any time.
And each step of a call had a limit of its own, and the call none.

**Fix.** A put ends seven seconds after its bytes last moved. While a call lasts over five seconds, the client asks for `/readyz` beside it, and gives up
when two such probes go unanswered. The steps of a call share one deadline (`due`) until its answer has begun. A transfer that is under way may outstay it, and so may
the check of a large file against its sum, which is the time that its bytes need.

**Cost.** A large put whose holder takes over seven seconds to sync is refused, where it might have succeeded. A player's first request rides out eight seconds of trouble, and not fifteen.
A long call costs a probe every five seconds. No format changes.

**Tests.** `TestALargePutThatMovesNoByteIsRefusedInTenSeconds`, `TestACallGivesUpOnAPausedNodeAndNotOnASlowOne` and `TestAFileThatCannotBeHadIsRefusedInTenSeconds`.

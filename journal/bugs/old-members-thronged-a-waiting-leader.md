# Old members thronged a leader that waited for room

**Who found it.** We did, by counting who began the lookups that end at a boom's busiest node. All figures are simulated.

**Cause.** Each second, four members of a list that newcomers may have left behind look up one of its partitions, to see whether they must post a notice. An answer has two dozen keepers, and with its handshake costs over a kilobyte.
As the other leaders finish, all those lookups end at the last one. That is often the keeper after zero, which leads two spans. They took up to 4 KB/s there, which was the room that it was waiting for.

**Fix.** A member that finds enough of the old members on the list pauses, for a minute divided by the runs that still wait for it.

**Cost.** A notice for another run can come that much later from this member. The other members still post.

**Test.** `TestOldMembersDoNotThrongALeaderThatWaitsForRoom`. Without the pause a lab takes 5,600 B/s.

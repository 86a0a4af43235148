# A publish from a new laptop undid a withdrawal

**How it showed.** A lecturer withdrew an edition, and later published from a new laptop while the four holders of her last record were paused. The withdrawn edition opened again, for good.
An unlisting and an assistant were lost likewise. Flaky Wi-Fi alone wiped a course's title and listed it. Found by an independent test of the commands.

**Cause.** Each record repeats the course's terms. A change that brought files copied them from the newest record that could be read in three seconds, or from none.
A process that had signed before also did without a quorum's listing, so it overwrote what the owner's other machine had done. An assistant got 409 if the grant was unread.

**Fix.** `survey` fails unless a quorum has listed the notes, and each record that may be the newest is read or proved lost. The note that reserves an edition's number now holds a second copy of the record, on other machines, and a publisher reads either.
If both are lost, a lecturer can publish files or withdraw the course, under the terms of the record before. The number then jumps to the time, since only the lost record may have named an assistant.

**Cost.** No change is taken while the name's quorum is out of reach, [except from the process that made the last](a-silent-quorum-stopped-publishing.md). Not measured.

**Tests.** `TestNothingIsSignedOverARecordThatIsOutOfReach`, `TestAMachineThatSignedLastStillWaitsForAQuorum` and `TestALostRecordLocksNoPublisherOut` in `internal/course/names`.
Two older tests published without a quorum. They now do so in a gap after reboots, and one also demands the refusal.
`TestPublishingAgainMendsACourseThatLostAFileOrItsRecord` kills four keepers of twelve, which could be a quorum. It now writes them off first.

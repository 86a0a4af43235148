# Laptops waited for labs that all kept

**Who found it.** An independent test of [the waves](../decisions/keepers-come-in-waves.md), on real processes. With 24 labs on one campus, 110 laptops started on three. None was drafted, so all copies of new blobs lay on one campus.

**Cause.** For eight minutes after a boom, a laptop that saw any lab took labs to be on their way. And a full list counted as enough keepers, wherever they were.

**Fix.** It waits only while it sees a lab that has yet to keep. Where the labs are on under three campuses, only the keepers of a newcomer's own campus count as enough.

**A wrong guess.** That it would do to count the campuses of all keepers. Two or three laptops on each then kept, which is no quorum without the labs.

**Test.** `TestACrowdOfLaptopsIsDraftedWhereAllLabsAreOnOneCampus`.

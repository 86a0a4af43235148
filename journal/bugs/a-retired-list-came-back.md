# A retired list came back when a campus was lost

**How it showed.** Storm 9000530 at eb911e4 broke "a margin of 3 needs no operator". Every list had that margin. A campus was cut off and two machines died, and 85 s later
a leader still had 2,774 partitions in doubt. Only the heal or a write-off would have ended that. No answer was wrong. Found by a sweep of fresh seeds.

**Cause.** 41 s before the blow, a list of 24 had replaced one of 16 with a margin of 1. Its leader had collected the hand-offs and retired it, and had not told even its backers.
A retirement counted as no news if few members had left, since anybody who asks them all can work it out again. But after the loss of a campus they cannot all be asked, and it takes the
*old* list's margin to do without them. The leader was on that campus, so its successor waited for the old list again. Each list was as frail as the one before it until the leader's next call, for up to a minute.

The same holds for an old list of full margin with one or two dead members, who then count on top of the two that a margin bears.
Chance mostly hid both: the slowest members are told anyway, since their replies name a list that the leader has dropped ([an earlier look](../decisions/storms-third.md#a-blow-that-falls-on-a-retirement)).

**Fix.** Where the current list has a margin of 3, the backers are told of the retirement of a list that had less, or that has a member who is dead or has restarted.
Three of the backers are off any one campus, so one outlasts the loss of a campus and two machines.

**Tests.** `TestAListWithLessMarginStaysRetiredWhenACampusIsLost` and `TestAListWithDeadMembersStaysRetiredWhenACampusIsLost` look at who knows, and destroy the campus and the two machines that hurt most.
Each failed on seven of eight seeds without the fix. `TestARetirementIsToldWhereTheOldListBoreLess` has the rule itself.

**Cost.** Such a change takes one more exchange with each backer, six or more of the 23 followers. No message or file has changed.

An independent check found what looks like the same bug on real processes: a campus and two machines were lost 20 to 28 s after a heal, and 404s ended in 4 runs of 12. With this fix its script held in 9 runs of 9. Its histories were not looked at.

**Margins of 1 and 2** were first left as they were. An independent test of the votes showed the price on real processes: among 5, 5 and 2 labs one died, a campus was lost 40 s later, and its write-off left 72 to 112 of 200 absent keys in a gap for ever.
The backers are now told wherever the current list has any margin, and the old one had less, or has a member that has ended. That is one more exchange with each backer, which was not measured.
`TestAListWithOneDeadMemberStaysRetiredWhenACampusOfBarelySpreadKeepersIsLost` failed on two seeds of three without it.

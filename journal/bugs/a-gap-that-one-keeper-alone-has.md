# A gap that one keeper alone has

All simulated. In storm 5300 at df96d69, all four keepers were written off while they ran. One ended with a write-off's gap in two ranges,
where the others had retired the list without one. They believed a gap only if their orders explained it in a list that they still had.
So they refused that keeper's reports for ever, and it never got its votes back. One storm in 2,800 ended so.

| Cure | Why not, or what it lacked |
|---|---|
| Believe a gap that the orders explain in a list which is retired | After any large write-off, a rogue could leave a gap for ever. Not built. |
| The keeper drops its gap once another has retired as much without one | A rogue could erase a true gap, and that is a false 404. Not built. |
| A gap names the last epoch that it gave up, and counts for nothing below a node's floor | The list that was given up may have a successor that the keeper never saw, and that its floor passes over. Not built. |
| Take the report without its gap, where it retires nothing new | Safe, since the node already has every key that the teller may lack. But the keeper also leads, and followers hear of retirements from their leader. |
| That, after catching up with up to four other keepers | Mended fleets of 4, 12 and 27. Of three keepers, one rebooted and the third could not retire the list without the teller's hand-off, which its retirement hid. |
| That, and such a node counts as one that needs the teller (chosen) | 40 seeds of 40 pass with three keepers and with four, and so does storm 5300. |

The witnesses are still asked first, so a gap that two keepers have spreads as before. The lone keeper keeps its gap, and a get that hears it still tells of it.

A node that needs the teller believes its gap if the orders might explain it. That was already so for one that has just started (known issue 35), and the new case takes a reboot too.
Twelve keepers were written off, one forged a gap, and another rebooted: the gap outlasted its forger on 7 seeds of 8, both before and after this change.
Without a write-off of a quorum's worth, or without the reboot, it does not.

Tests: `TestAKeeperThatAloneHasAWriteOffsGapGetsItsVotesBack`, `TestAForgedGapDoesNotSpreadWithItsForgersVotes`. Both fail without the fix.

With the fix (62890de), none of 450 fresh storms failed: seeds 14,000 to 14,249 and 15,000 to 15,199. So few cannot show that a rate of one in thousands has fallen.

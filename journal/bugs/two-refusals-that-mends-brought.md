# Two refusals that mends brought

**Open. Found by** an independent test of the changes to keepers' lists, on real processes. Neither loses data or answers wrongly, and ff820281 has neither. They were found too late for an attempt, and have no marked test.

## A kept seat lowers what a list bears

Five labs are on campuses of two, two and one. One of the first dies. A minute later both labs of the second are reimaged. Puts stop, and the write-off leaves a permanent gap, in 3 runs of 3.

`reconfig/seats.go` keeps the dead lab's seat for ten minutes, though the four could retire their list. Alone they would be spread, and the campus of two no quorum. With the seat, any three of five are one.
[The change](a-list-shrank-to-four-behind-a-cut.md) stays, since the bug that it mends takes two losses and this takes three. To try: keep no seat where the voters can retire their list and are spread by themselves. That trades against two lost disks on two campuses.

## A write-off that must be given twice

Two of five labs are stopped. Four new ones join, two of the old die, the new ones stop, and the first two return. The fifth has run throughout, and alone has the newest list. One write-off of all six exits 0, and puts stay refused, in 7 runs of 7. A second brings them back.

By reading, the two now refuse the fifth's list, since it is of strangers who do not answer (`belief/rumour.go`). So the roll call finds nothing lost, and the order replaces nothing. The order then lets them take that list, whose quorum is gone.
The change stays, since it ends a rogue's lasting harm, and this costs one more command. To try: have the write-off call the roll again once its order has spread.

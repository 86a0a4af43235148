# Two labs refused each other for ever

**Mended.** In storm 1000091039, at a4fae466, two labs each asked the other for a check four times a second, and were told "later" all 317 times in 40 s.
Their lists of checks did not move in 14 minutes of calm. One spent 5,270 B/s on its partners alone, and had no room for routine checks with any other, so [a tag never reached it](a-missed-tag-waits-behind-routine-checks.md). All figures are simulated.

1. A keeper whose ceiling is short hears a peer that is beyond its share as if the ceiling were full (`mux.deliverWithinShares`). So it refuses the call.
2. The caller then holds back for ten seconds (`Ceiling.HoldBack`). But every message from the peer replaces that hold with the peer's own word on its room (`NoteShortage`), which says nothing of the share.
3. If both have checks to make, each one's request lifts the other's hold, and both ask again at the next beat.
4. The refused requests are charged to the share, and are several times as much. So it never comes back.

It takes two keepers that are short of room, and that both have a first page of checks for the other. Nothing was lost. But while it lasts, the two do not learn of copies or tags that the other lacks.
The code of the share and of the hold has not changed since b0df8154. A restart of either lab should end it.

Steps 1 and 4 are by reading. The calls, the refusals in spite of room, and the lifted holds were seen.

## The mend

A refusal of the watch on the copies now holds for its ten seconds, unless the peer says that it is short of nothing. Less urgent calls needed no mend: a keeper already makes none to a peer that is beyond its share.

- `TestTwoKeepersThatRefuseEachOtherDoNotKeepAsking` plays the two. Without the mend they refuse each other 320 times in 40 s, as in the storm.
- Switched on at the moment at which the storm had failed, it brought that lab's upkeep with its partners from 5,270 to 916 B/s over the next 40 s, and by their end every holder had every tag.

**The price.** A heartbeat after a refusal waits all ten seconds, unless a third copy hangs on it.

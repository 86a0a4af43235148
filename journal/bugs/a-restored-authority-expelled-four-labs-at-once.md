# A restored authority expelled four labs at once

**Found by** an independent test of the operator's tools.

**How it showed.** The authority was restored from the backup that the guide asks for at the founding. One `revoke` of four labs that had joined later expelled them all in 0.1 s, and the blobs that only they held were lost.

**Cause.** The command took `members.log` for the whole truth. An id that it lacked counted as a reader's, unless it was the only one named. The gap between two commands went by the same list.
And the wait for `ok-to-stop` took anything but "unsafe" for a yes: no answer within two seconds, an error, or "cannot tell".

**Fix** (`cmd/driftwood/revoke_keepers.go`).

- For ids that the list lacks, the command calls the roll of keepers, in reach or not. Unless the folder is proved to be the original, each of the others is then summoned, since a lab that drains has left the roll, and only one that may store answers. If the network cannot tell, nobody is revoked without `--now`.
- Only "safe" is a yes. For a machine that does not answer, the others must say so: `health` has counted every blob, and each has two running copies.
- The six seconds follow any revocation of somebody who is not known to be a reader or a lecturer.

**The same trust elsewhere.**

| Command | What a restored folder did | Now |
|---|---|---|
| `write-off --campus` | Left the later labs out in silence | It adds those that run, by their own campus, and lists the silent ones. |
| `door` | Said that no member needs the root | It names the running labs that the list lacks. It cannot know of later lecturers. |
| `quota` | Took its number from a node that was still catching up, so the order was outranked | It waits for the node, as `replace` and `door` do. |
| `vouch`, the write-off's replacement, `replace` | They already ask the network. | |

**What stays.** After 30 s the command still expels a keeper that says it has last copies, as the manual promises, since that word may be a rogue's.

**A fault of the first form.** It put the ids that were off the roll to `ok-to-stop` together, and only up to 128. An independent test named four draining labs among 130 graduates, and lost nine blobs. With fewer, each graduate cost six seconds.

**Cost.** A command with unlisted ids calls the roll once, and from a copied folder makes a lookup for each. A reader that runs is asked in vain for 8 s, 32 at a time, so a thousand of those may take four minutes. A keeper that cannot be judged waits 30 s, where it went at once.

**Tests.** `TestAKeeperIsRevokedOnlyOnSomebodysYesThoughTheListLacksIt`, `TestARestoredAuthorityTakesItsLaterLabsFromTheNetwork` and `TestAQuotaIsReadLikeAnySizeAndNumberedOnlyByANodeThatHasCaughtUp` fail at ff820281.
The tests' stand-in for a node used to answer `{}` to `ok-to-stop`, and now says "safe". The independent script passes on three seeds, and so does its control.

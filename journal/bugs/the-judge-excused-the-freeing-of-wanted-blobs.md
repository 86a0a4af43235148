# The storms' judge excused the freeing of wanted blobs

All figures are simulated.

**Found by** a review of every change to the tests since v0.3.1, after an independent test had seen [freeing delete live files](freeing-deleted-live-files.md) that thousands of storms had passed.

## How it showed

At ff820281 a design review wrote four stories in which a wanted blob lost every copy. The judge passed all of them.

## Cause

The judge had been written beside the rule, and shared its blind spots.

| It excused | It now |
|---|---|
| Any freeing, once faults had taken three copies since the tag was given, however long ago | Counts only copies that had the tag, and were taken in the last 15 seconds. Freeing the last sound copy of a wanted blob fails whatever came before. |
| A thief's release, until over half of the stores had the order against it | Counts an order from when the operator is told that it has succeeded. |
| "Freed" for a wanted blob, if any copy was ever freed or no holder was in reach | Fails that for any blob that is wanted from the get's start to its end. |
| A deletion down to three copies by any small store, in any cut | Counts only blobs of which some holder has under three in its reach. |
| All dead copies of a blob, if one holder was ever written off | Excuses that holder's copy, for endings from before its write-off. |
| A freed blob that looks lost | Fails it, unless faults took every disk that had synced the mark. Those are counted. |
| Neglect, on a node's word for its reserve and its stranded copies | Works both out from the disks. The node's figure counts only where it is the stricter. |
| A tag that is gone from every holder, silently | Demands that faults took three copies that had it, and counts the case. |

It also asked the node whether a deletion was a freeing. Now any deletion is judged by the copies that it leaves, the copy's tags, and what clients were told. So it will judge another rule too.
While freeing is off, nothing ends a want: retired blobs are held to every promise, and `dead copies go` is counted as a known issue.

## What it shows at ff820281

The new judge was laid over that commit's nodes. Of the 500 storms from 1000000000 on, 130 fail.

| Breach | Storms | Seeds, less 1,000,000,000 |
|---|---|---|
| A wanted blob was freed | 19 | 59, 147, 151, 221, 247 and others. In 275 the first copy that was freed was the last sound one |
| A copy was freed whose tags had not been dead for the wait, by the orders that had succeeded | 2 | 350, 422 |
| A wanted blob was called freed | 1 | 115 |
| A tag had not reached a holder after 150 s | 3 | 117, 327, 363 |
| Dead copies stayed, nearly all for over 25 minutes | 104 | 2, 4, 5, 6, 11, 23 and others |
| [Partitions stayed in doubt](a-write-off-waited-for-a-machine-with-no-say.md) | 1 | 99 |

The 104 appeared when the excuse for written-off holders was narrowed, so we suppose that one such holder kept every other from freeing.

## Tests

`internal/sim/storm/wanted_stories_test.go` has five stories. Each fails at ff820281, and passes with freeing off.

| Story | At ff820281 |
|---|---|
| `TestABlobThatWasRepairedFromARestoredDiskOutlivesThatDisk` | Freed within a minute after the restored lab drains or dies |
| `TestABlobOutlivesTheHoldersThatHadItsNewStamp` | Freed one wait after the release, with no restore |
| `TestARevertOutlivesARestoreWhateverTheOwnersClockSaid` | Freed after the write-off |
| `TestAnEditionWhoseStampWasAlreadyReleasedIsRefusedOrKept` | Acknowledged, and gone one wait later |
| `TestAnUndoThatSucceededAtALabThatIsCutOffSavesTheCourse` | Deleted one wait after the closure |

`make soak` now plays as many storms with retirements as without. The nodes pay nothing for any of this.

## What it still does not judge

- In random storms a thief's release also ends editions that are published after it, since a release that was sent behind a cut looks like a later one. Only the fourth story demands more.
- The contract excuses a freeing after an untrue vouch or write-off. The judge does not. A rule that needs that excuse must add it by name.
- An order succeeds in the simulator once its node has it, as the commands said at ff820281. A rule whose orders can fail must set `voidedAt` when they succeed.

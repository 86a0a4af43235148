# An hour of trying to delete what is live

An independent test, by somebody who wrote none of [freeing](../../docs/design/space.md), from 12:35 to 13:36 on 10 January 2027.
It read the design and the code, and then played lecturers, assistants, students and operators on real processes: 4 to 24 labs on loopback, with the released v0.3.1 beside them.
The wait was mostly one second. The machine was shared and often starved, so no time here is a measurement.

**It found four ways to lose a live file, and three in which an undo did not save one.** None was a race among tags, releases and deletions.
Each was something that relied on a blob without having its tag, or a disk or an order that the keepers took for current.

## What it found

| | What happened | Now |
|---|---|---|
| Loss | Three holders were restored from before a retirement, and the fourth was reimaged. The operator followed the guide, and `check` said that the course was sound. A file of the edition that stayed was then freed, though the backups had it. | A holder that has rebooted objects for a while, and one that is written off for good. The same run holds. |
| Loss | `free-after` missed an unlisted course that only v0.3.1 had changed. It went when the course whose tree it named was retired. It also lost its assistant's edition when that member left, which needs no script, only labs that were upgraded first. | Keepers offer their notes that name no course. `TestTurningFreeingOnFindsACourseByItsRecordAloneAndCountsNoneTwice` |
| Loss | To retire the newest edition of a restricted course freed its only current roster. The sealed exam that stayed could not be opened, and the course took no edition, until its readers were given again. | That roster is tagged too. `TestASealedExamOpensAfterItsNewestEditionWasFreed` |
| Loss | The catalogue's blobs are raw puts of whoever folded it, so they went with a member who had left. A freed drawer left every search incomplete (real processes), and freed volumes hid 256 of 320 courses (in memory). | A fold tags what it takes over. `TestItStaysWholeWhenThePutsOfMembersWhoHaveLeftAreFreed` |
| Undo | `authority retire --undo` of a *lecturer's* retirement, or of a mistyped name, exited with 0 and stopped nothing. | It fails, and names the remedy. `TestAnUndoThatStopsNothingFails` |
| Undo | All four holders were restored from between a retirement and its revert. They freed the edition 20 s after their start, before any write-off. | They object for an hour, or for the wait if that is less. The run holds if the write-off comes in that time. |
| Undo | An undo that was given on a campus that was cut off exited with 0, and the other side freed 13 of 20 files. A new key that only one lab had did likewise. | **Not mended:** it is a stated limit, and the commands warn. `TestAnUndoThatReachesFewLabsSaysSo` |
| Wrong answer | A large file that v0.3.1 had pushed with Git LFS gets a second manifest when a course has it. Pulls were then refused with 412, and as *freed* after a retirement. | Any true manifest will do. `TestAFileIsSafeIfAnyOfItsTrueManifestsIs`, `TestAFileIsNotCalledFreedWhileAnotherManifestOfItStands` |
| Wrong answer | A retired file was put again while its holders were off. They came back while the new ones were off, and the put was called *freed*. Nothing was lost. | **Partly mended:** [a known issue](../../docs/known-issues.md). |
| Wrong answer | A freed blob was *lost*, once in 800 calls, as the labs came back from a power cut. | `TestAFreedBlobIsNotCalledLostWhileItsKeepersAreNoQuorum` |
| Wrong answer | One v0.3.1 lab that joined after blobs had been freed made `health` count two of them as lost. | **Not mended.** The operator has given their word that no such lab is left. |
| Unseen | `check` of a retired edition's key said that it was sound until the day it went. Git LFS offered a retired member's objects, which `git lfs prune` would trust. | Holders say that a copy is about to go. That also shows a standing edition whose tags have died, as in the first row. |

Beside those, the page's *Go back* gave a restricted edition its old readers, and `authority courses` counted a blob once for each member that had tagged it. Both are mended.

## What held

| Run | Result |
|---|---|
| Three lecturers, each the next one's assistant, publish, retire and revert files from one small pool, beside raw puts. Labs are killed, paused, cut off, switched off, wiped, rolled back or drained. Six runs of 200 to 240 s on 8 to 20 machines, the last with all the mends: one with laptops that store, and two with small stores, in one of which the quota refused most editions. | 880 editions, 638 retirements and 237 reverts, and 1,759 blobs freed in the first five. No live file lacked three copies in the end. Of 11,210 lookups of live files none said absent, lost or freed. |
| Files are put, named by another course or reverted to within five seconds of their deletion, on 16 labs. Two runs. | 164 of 288 tries were acknowledged, and all of those stayed. The rest were refused. |
| 216 editions by an owner and two assistants in turn, one of whom is revoked and retired. A sealed course of 628 blobs. A name used again. A new key. Two machines of one owner that publish and retire at once. | Nothing that stood was freed. |
| A v0.3.1 fleet grows, and is upgraded a lab at a time while courses take up its blobs. All is retired, one lab is cloned and three are drained. | All that v0.3.1 had stored stayed. |
| Students of both versions follow courses that are retired by their owner or by the operator. | They keep their files, by key. |
| A thief's retirement, a revocation, the end of that credential, and a restart of all labs. | Nothing went. |
| An undo from a restored authority, at a laptop. A new key and an undo while five of eight labs are off, which come back alone. | They stopped the deletion. |
| Eight of 14 labs are wiped and written off after blobs were freed. | Those are still *freed*. |

## Not tried

Wrong clocks, and power cuts that drop unsynced writes, which only the storms play. Stores of formats 1 to 5. Courses of gigabytes, or `free-after` on a large catalogue, where it now also reads a note for each announcement.

By reading only: a restored holder compares the owner's date of a release with the authority's date of a write-off, so an owner's clock that is ahead weakens the first mend.
To withdraw or retire a restricted course's newest edition still gives the one before its old readers. After a theft, the owner's next retirement also frees the editions that the thief retired, without listing them.

Of 60 fresh storms, seed 1000091039 ended with one of eleven holders lacking a live tag, at a4fae466 and with these mends alike. [Two labs refused each other's checks](../bugs/two-labs-refuse-each-other-for-ever.md).

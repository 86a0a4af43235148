# Advice that destroyed data, or a course's name

**Found by** independent tests of the operator's tools, which followed each message to the letter on real processes.

| The advice | What it did | Fix |
|---|---|---|
| `authority lost`: take down what is still lost. It recognised a claim only if the course was listed. | An unlisted course lost its name for good. | A claim is known by its key. No takedown is advised for any note. |
| The same, for the note that leads from a large file's sum to its manifest. It named no course. | No edition with that file could be published again. | The note is listed with its file. If it is down, a publisher posts it under the next serial. |
| `cloned`: give each machine an empty data folder. | The original said so too, and 16 of 16 blobs were lost. | The machine that stores is to be left alone. The others keep their old folders, since the original may be the one that started last. |
| `unfounded`, and the manual in three places: empty or leave out the data folder. | Read, not run: that destroys copies if the diagnosis is wrong. | The folder is moved aside. |

Letting `publish` pass over a note that is down was the first idea. A Git LFS push would then be acknowledged for an object that nobody can find.
`takedown` still takes a claim, because that is how a squatted name is freed.

**Cost.** Where a note is lost, `authority lost` walks each edition's folders a second time.

**Tests.** `TestLostNotesAreNamedAndNoTakedownOfThemIsAdvised`, `TestACloneIsReportedServesItsUserAndInheritsThePlace`.

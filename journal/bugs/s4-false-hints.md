# S4: false hints blocked a file's sum

**How it showed.** A publisher posted eight hints for another's Git LFS object, each a little smaller than the truth and made of parts of one byte.
The download was not answered for an hour. Found by an independent review of 7103b56.

**Cause.** Hints were tried one by one, smallest first, as if size were cost. The lies also took the node's eight places for proofs.

**Fix.** Each author's hints are tried beside the others', and the first proof ends the rest. One author's hints take eight places of 64 at most.
A call waits only while some proof meets new parts of real size, so a lie about a file that does not exist gets 503 and not silence. A proof with no headway ends a minute after
its last caller has left, and no longer after a fixed hour, which also cut off true files on slow links.

Two smaller ways to the same end are closed. A lie that was taken down no longer makes 410 of a file that is only out of reach. And a proof is forgotten
when its file cannot be read, so a true hint whose parts are then withheld does not hold the sum for a day.

**Cost.** `fetch SUM` proves the file before it writes any of it, so it reads it twice, and shows no progress the first time. A lie can no longer fill its disk.
On a link so slow that the first part takes over 8 s, a gateway says 503 first, and the next call joins the proof. No format or protocol changes.

**Eight publishers together took all 64 places,** and so hid every large file's sum at that node. When the places are full, the author that has most now loses the proof that has longest made no headway, if it has two more than the newcomer.
That proof's caller gets 503, and begins again. It now takes as many publishers as there are places. `TestEightPublishersCannotHideAFilesSum` failed without that.

**Eight publishers also filled the eight pages of one file's listing,** and their revocation did not end that. The catalogue already had a listing with no such bound, which takes the halves of what is left side by side. That is now the only one, so each publisher that floods a label costs a page or two. It ends after 1,024 pages, since a keeper could make authors up, so some hundreds of publishers together could still fill it.
`TestEightPublishersCannotFillTheListOfAFilesHints` failed before.

**Tests.** `TestSlowLiesDoNotHoldUpTheTruth`, `TestEndlessLiesAreAnsweredAndHoldUpNoOtherSum`, `TestALieThatWasTakenDownDoesNotSpeakForAFileOutOfReach`
and `TestAProvenFileThatIsLostGivesWayToAnotherCut` in `internal/course`.

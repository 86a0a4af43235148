# A write-off carried out a takedown that had been refused, and not those that a restore had undone

Both were found by an independent check of the operator's tools, in [an earlier fix](a-fresh-start-forgot-the-orders.md).

**How it showed.** A takedown and a revocation were refused, with exit code 5, and the operator thought better of them. A later write-off of one dead machine, just as its replacement joined, erased the blob and expelled the member.
And when all labs were restored from last night's backup and written off, today's takedown and revocation were undone.

**Cause.** The write-off gave every order again that was ever signed. It did so only if some keeper lacked its history, which a newcomer does and a restored disk does not.

**Fix.** The authority notes in `given/` each order that a node has taken, or is seen to have. Every write-off gives those again that its node lacks. It lists the others, and leaves them to the operator.

**Cost.** A write-off reads the node's list of orders. An order of an older program that the network has lost before any write-off saw it is listed, and not given.

**Test.** `TestAWriteOffGivesLostOrdersAgainAndNoRefusedOne` shows both.

**Two bugs that were left,** which the same check found. A refused revocation still ended the member's renewals, so a new order that is surely refused is now removed.
And the revocations of older programs were no longer given again. Now every revocation that is kept is. An older program's takedown is still only listed, since it may have been refused, and would erase a blob. The same test shows both.
The expected failure `TestAFreshStartUndoesNoTakedownOfAnOlderProgram` shows what is left.

A second check found that any write-off then carried out an older program's refused revocation. A revocation with no note is now given only if keepers lack their history, as before all this, and is otherwise listed.
So an older program's revocation that a restore has undone is listed too, and not given.
It also found that another login could stop the write-off, by taking all the room for lists of orders. With no list, the node is now given every noted order again.

**Since then.** The marked test has passed unmarked since e90f8ba9.

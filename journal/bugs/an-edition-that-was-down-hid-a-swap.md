# An edition that was down hid a swap

**How it showed.** The operator took down a rogue's course, and repeated the command at another node. In between, the rogue had pointed the name at a lecturer's file, which was then erased for good.
Found by an independent check of the operator's tools.

**Cause.** [The rule for names](a-swapped-edition-aimed-a-takedown.md) passed over an edition that was down, though that is just the one that the operator had seen. It was the second hole among that rule's exceptions.

**Fix.** The exceptions are gone. A name is taken only if every edition's record and folders can be read, and show that file at the path, or nothing. A bare name is refused if another publisher has ever claimed it.

**Cost.** Once a record, a root or a folder on the path is down, the course's files must be named by `KEY/PATH`, which the refusal prints. A bare name costs one more listing.

**Tests.** `TestAnEditionThatIsDownMayHaveBeenSeen` in `internal/course/takedown`, and `TestEditionsLeavesOutNoneThatANameHasLedTo` in `internal/course/names`.

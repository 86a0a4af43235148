# A drain missed files that had just been put into the store

**How it showed.** An independent test on real processes copied the last copies of five blobs into a running lab's `store/`, and drained it. The drain said that the machine could go.

**Cause.** The drain asked only the store's index, which learns of such files at the next audit, 20 s or more later.

**Fix.** Before a node says that it is drained, it lists the folder and checks its path. A file that it does not know starts an audit.

**Cost.** One listing of an empty folder for each status call of a drained node, not measured.

**Tests.** `TestADrainHandsOverAFileThatWasJustPutIntoTheStore`.

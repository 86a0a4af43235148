# L5: `publish` succeeded on rotten copies

**How it showed.** Three of a file's four copies rotted, or were deleted by a cleaning script. The next edition was published with success, and one crash then lost it.
Found by an independent review of 7103b56.

**Cause.** A part of an earlier edition was skipped if `where` named three holders. A holder answers that from its list of files, and reads nothing.

**Fix.** Every part is put. A holder that has it hashes its copy, and fetches a new one only if that is bad. `where` now only decides whether to wait for repair first, and what counts as `sent`.

**Cost.** Publishing again hands every byte to the user's node, has three holders read it, and writes each key's record again. With `--api` on another machine those bytes cross the network.
No format or protocol changes.

**Test.** `TestPublishingAgainMendsCopiesThatHaveRotted` in `internal/course/publish`.

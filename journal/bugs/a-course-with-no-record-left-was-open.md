# A restricted course was open once no record of it was left

**Who found it.** Its author had noted it as a limit. An independent test of ff820281 showed the second way on real processes.

**How it showed.** There were two ways to store a restricted course in the clear.

1. Every record since the restriction is lost, taken down or hidden by a gap, and the lecturer's node has lost its disk.
2. v0.3.1's `publish` runs against an upgraded node.

**Cause.** Only a record's text said that a course is restricted. And v0.3.1 does not ask.

**Fix.** For the first, an empty note under `restricted/TITLE` is stored before the first restricted record. Its key says all, keepers list it with no copy left, and its label has other keepers than the records.

**What else was tried.** To refuse every course whose newest record is lost would end the mending of open courses by publishing again.

v0.3.1 stops if its lookup has no `key`. I built that: the node withheld the key of a restricted course that it may sign for, from callers with Go's default `User-Agent`. On real processes v0.3.1 then sent nothing. I took it back, for three reasons.

- v0.3.1's lookup is byte for byte that of ff820281 and of any Go program. They would all lose a field that the API promises, and ff820281's `publish` and `course open` would stop working. To withhold it from all who lack some new header would break `curl` too.
- A rule of this project, with a test, says that no answer depends on `User-Agent`.
- It is not sound. v0.3.1 sends whenever its lookup fails, and its puts look like those of `driftwood put`.

**Cost.** One more note for each restricted course, and one more listing in a gap or after a lost record.

**Still open.** v0.3.1's command, and that of ff820281 for the title of a course that has only its full name. Through a node of ff820281, this version's command cannot see that either if it is an assistant's. A course that ff820281 restricted has no note until its owner next changes it. A gap can hide both labels.

**Tests.** `TestACourseStaysRestrictedWhenNoRecordThatSaysSoIsLeft`. Marked as open: `TestTheCommandOfV031SendsNoRestrictedCourseInTheClear`, `TestACourseWithNoMarkStaysRestrictedWhenEveryRecordIsLost`.

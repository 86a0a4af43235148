# A guard judged one course, and the change went to another

**Who found it.** Three independent tests of ff820281: of who may read what, of the core, and of the operator's tools.

**How it showed.** A sealed exam had only its full name. `publish --name exam` and `POST /v1/files?course=exam` stored the correction in the clear. So did a former assistant's publication to a withdrawn course. An empty folder replaced such a course with no `--allow-empty`.

**Cause.** Each guard looked the bare title up as a reader does, and took its 404 for an open or a new course. Signing takes a bare title for the member's own series.

**Fix.** `Registry.Target` is the survey that signing makes. `/restriction` and the page's uploads go by it, and the command only reads its answer. The change carries the full name, and is refused if the title has come to mean another course.
An assistant, or a former one, who gives the title of a restricted course that has only its full name is refused, where he began an open course of his own. In a gap, a node that cannot read its own memory of a course does not call it open.

**Cost.** A publication waits for a quorum before it sends, and not only before it signs. A course's first edition takes one more listing. Through a node that has not been restarted since the upgrade, only a confirmed open course can be published.

**Tests.** `TestATitleMeansARestrictedCourseThatHasOnlyItsFullName`, `TestAChangeGoesOnlyToTheCourseThatWasJudged`, `TestEveryGuardJudgesTheCourseThatATitleWillChange`.

# A course was called whole after its name had passed to another owner

**How it showed.** The name opened the successor's course, but ten minutes later `following` still called the old one whole. Found by an independent test.

**Cause.** A follower only ever looked up the full name.

**Fix.** The course is then [*displaced*](../decisions/withdrawn-and-displaced.md), and the successor is named.

**Test.** `TestACourseIsNotCalledWholeOnceItsNameHasPassed` and `TestAReaderWhoMeetsTheSuccessorIsToldAtOnce`.

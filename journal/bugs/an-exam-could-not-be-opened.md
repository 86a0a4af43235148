# An exam could not be opened

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** In a gap no exam ever opened. Nor did one whose withdrawn correction had been taken down, and an assistant could not open one whose trial opening had been withdrawn. `--at` took the job each time. A course whose root was lost could not be published again.

**Cause.** The next roster needed a complete history and the envelope that was made last. A repeat of that envelope brought a withdrawn key back, which only the owner may do.

**Fix.** The newest record names the roster's blob, so no history and no root is read. Only the newest edition's envelope is repeated. `--at` first reads all that the opening will.

**Cost.** None beyond that of [the design](../decisions/the-record-says-who-reads.md).

**Test.** `TestAnExamOpensInAGap`, `TestAnExamOpensAfterAWithdrawnCorrectionIsTakenDown`, `TestAWithdrawnOpeningSealsAgainAndTheAssistantCanOpen`, `TestAnOpenCourseStaysOpenWhenItsEnvelopeOrAnOldRecordIsLost`.

# An exam opened early when its envelope was gone or out of reach

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** A sealed edition was taken down, the lecturer gave its readers again as advised, and the correction was open. With one record out of reach, a withdrawn exam came back open, and an open one was sealed. The next paper was also open after an opening and then the whole course had been withdrawn.

**Cause.** Only an envelope had the seal, and the one that counted was picked from a history that could be incomplete.

**Fix.** The newest record has the seal. If that record is gone, the course is sealed.

**Cost.** None beyond that of [the design](../decisions/the-record-says-who-reads.md).

**Test.** `TestNothingButOpeningOpens`, `TestAnOpenCourseStaysOpenWhenItsEnvelopeOrAnOldRecordIsLost`.

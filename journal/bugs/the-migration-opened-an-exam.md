# The migration opened an exam

**Who found it.** An independent test of [the first fix](../decisions/the-record-says-who-reads.md), on real processes.

**How it showed.** Under ff820281 a sealed edition of an open course was withdrawn. After the upgrade the corrected paper, published with no flags, was open.

**Cause.** I took the seal from the last edition alone, thinking that what the class can read now is the truth. ff820281 also kept the seal of the envelope that was made last.

**Fix.** A course migrates as open only if both are.

**Cost.** None.

**Test.** `TestACourseOfFormat7WhoseSealedEditionWasWithdrawnStaysSealed`.

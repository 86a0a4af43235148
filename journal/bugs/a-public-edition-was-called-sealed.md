# A public edition was called sealed

**Who found it.** An independent test of [the first fix](../decisions/the-record-says-who-reads.md), on real processes.

**How it showed.** An open course was sealed, and that edition withdrawn. The command said "It is sealed", and anybody read the unencrypted edition before.

**Cause.** The course's seal, which binds its next edition, was reported as this edition's.

**Fix.** An edition is called sealed only if it is encrypted, and its record knows its roster.

**Cost.** None.

**Test.** `TestAnEditionThatIsNotEncryptedIsNotCalledSealed`.

# Withdrawn solutions stayed open in another envelope

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** Solutions were published by mistake, a student was added, and their edition was withdrawn. The class went on reading them by name. A withdrawn opening stayed open in the same way.

**Cause.** Twins were known by an edition's key, and each change of readers gives the same files a new key.

**Fix.** A record names the top of its tree. A withdrawal takes every standing edition with that top, but an opening takes no sealed one.

**Cost.** Each twin takes one of a record's 256 places for withdrawn editions. The withdrawal waits for every record that may yet be read. At first a bare time-out passed for a record that is gone for good (`TestAWithdrawalWaitsForARecordThatTimesOut`).

**Test.** `TestAWithdrawalTakesTheSameFilesInEveryEnvelope`, `TestAWithdrawnOpeningSealsAgainAndTheAssistantCanOpen`.

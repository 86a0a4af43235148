# A withdrawal left the other publisher's twin

**Who found it.** An independent test of [the first fix](../decisions/the-record-says-who-reads.md), on real processes.

**How it showed.** The assistant published the lecturer's folder again, as the guide asks the first time. She withdrew that edition, and the class went on reading the same solutions.

**Cause.** Twins were known by their ciphertexts, which depend on the publisher and the salt.

**Fix.** The node opens both editions as their publisher, and compares names and the plaintexts' sums. A sum in the record would let anybody confirm a guess at the files.

**Cost.** A withdrawal reads two small blobs of each standing edition, and waits for them. An edition that this machine cannot open is no twin.

**Test.** `TestAWithdrawalTakesTheSameFilesAsTheOtherPublisherSentThem`.

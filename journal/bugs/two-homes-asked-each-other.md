# Two homes asked each other without end

**How it showed.** In the trial `prices`, on one seed, a get behind a cut cost 1,082 datagrams. Two nodes of a campus sent each other 10,000 wants (simulated). No answer was wrong.

**Cause, by reading.** A node that is taken for a key's home while it reads that key asks for a source anew. If each of the two then turned to the other, every want caused another.

**Fix.** It asks anew only the first time, or when the want names a machine that it did not know to be of no use. Such a pair now waits until one of them leaves the other, as for any slow home.

**Test.** `TestAGetBehindACutIsCheapOnEverySeed` failed on its sixth seed. Only that deal of seeds is known to show it.

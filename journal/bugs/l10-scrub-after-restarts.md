# L10: the scrub missed a quarter of the copies

**How it showed.** Found by an independent review of 7103b56. A simulated lab that was on for eight hours a day had not hashed a quarter of its copies after a fortnight, though it had done checks enough.

**Cause.** Each start began at a random key. The pace was also set for a fortnight of running, which takes such a lab two months once it has over 40,000 copies.

**Fix.** The scrub's place is a record in the journal. A round takes 72 hours of running at most.

**Cost.** The journal has a new kind of record, of 33 bytes after every fourth check, so an idle holder syncs every two minutes. A store of over 8,640 copies is read up to 4.7 times as often: 4 MB a second for a terabyte (modelled).
A machine that runs for under 72 hours in a fortnight still takes longer.

**Test.** `TestALabThatClosesAtNightHashesEveryCopyInAFortnight`.

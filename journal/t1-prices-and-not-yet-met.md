# T1: a trial that measured nothing

**How it showed.** In the tests' small fleet, `prices` gave the cost of a get whose holders are cut off "of 0 gets", and `notYetMet` passed over that. Found by an independent review of 7103b56.

**Cause.** With five campuses, both sides of the usual split have a copy of every blob.

**Fix.** In so small a fleet one campus is cut off, and its nodes ask. That some gets were made is a verdict of its own, which nothing excuses.
On four seeds there were 20 to 50 such gets, at 16 datagrams each (simulated). The test now logs each verdict that `notYetMet` passes over, so a stale entry can be seen with `-v`.
It passed over the gets in the calm of `busy-hosts`, which were in time in six runs of six. It no longer does.

**Still so.** `notYetMet` remains, and sets no bound on how far a listed verdict may miss. The bugs behind it have expected failures in `open_test.go`.

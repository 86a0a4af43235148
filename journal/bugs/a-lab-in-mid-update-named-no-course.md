# A lab in the middle of an update named no course to a cut-off campus

**How it showed.** A campus was cut off while its lab machine fetched the next editions of twelve courses. Ten of them then got 503 by name, though the lab had every file of the whole editions. Found by an independent test, on real processes.

**Cause.** An update first clears away what neither edition needs. Its plan of the old one had only the tree, so the signed record went, and was soon out of the cache too.

**Fix.** That plan has the notes too. The script that showed it now opens all twelve.

**Cost.** None.

**Test.** `TestALabMachineKeepsTheWholeEditionsRecordWhileItFetchesTheNext`.

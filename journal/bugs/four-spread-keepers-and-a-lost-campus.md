# The manual promised puts to four spread keepers that lose a campus

**How it showed.** Labs of 2, 1 and 1 on three campuses are spread, and the manual said that puts then go on without any one campus. With the largest off, none was taken. Found by an independent test of the operator's tools.

**Cause.** Two machines cannot hold three copies. The refusal is right, and the manual was wrong.

**Fix.** The manual says that three lab machines must be left. `TestPutsNeedThreeNodes` has the refusal.

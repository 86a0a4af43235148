# Clones that stood in never handed their votes back

**How it showed** (measured, on real processes, by an independent test of the core). Three labs of nine had clones, which were set aside. The originals paused for 25 s, and the clones became members.
Once the originals were back, nearly all absent keys got 503 for as long as anybody watched. The write-off that `health` advised made that a gap for ever.

**Cause.** A clone that is set aside is a guest, and a guest took no part in changes of keepers unless it drained. Leaders that sought its id found the original.
Any keeper that came to be behind a firewall was as stuck.

**Fix.** A guest reports to the leaders for as long as some list has it. That is the traffic of any former keeper, and was not measured.

**Test.** `TestClonesThatStoodInHandTheirVotesBack` failed on three seeds of three without the fix.

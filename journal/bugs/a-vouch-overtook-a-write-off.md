# A vouch overtook the write-off of restored machines

**How it showed** (measured, on real processes under load, at 600d999). Five labs were restored. The operator wrote them off at one of them, which was cut off and then stopped, and vouched at another.
Both commands exited 0, and both words were true. There were 123 false 404s, and three confirmed answers with a superseded edition.

**Cause.** A vouch left out only the machines that its node knew to be written off. The storms' judge asked the same node, so it counted such a vouch as untrue, and excused what followed.

**Fix.** `authority vouch` first gives its node every write-off in the authority's folder. The judge now goes by all that the operator has said.
An old write-off is safe to give again, since nodes pass them on for ever anyway. Those of cf50dd8 are left out: they never spoke of a restore, and may have been refused.
To refuse the vouch instead would fail whenever it followed a write-off at once, at another node.

**Price.** A signed write-off now stands though its command fails. So the command first asks whether the node will take orders.

**What is left.** If the authority's folder has lost the write-off too, nobody has it, and it must be given again.

**Test.** `TestAVouchDoesNotOvertakeAWriteOff`.

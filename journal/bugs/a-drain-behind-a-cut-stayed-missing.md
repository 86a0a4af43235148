# Keepers that were cut off from a drain listed that lab as missing for good

**Found by** an independent test of the operator's tools, once. In the simulator all three keepers of a cut-off campus still listed the lab two hours later.

**Cause.** `status` knew only of the drains that its node had seen. The keepers' list of labs, which `health` uses and neighbours compare, had the lab's word that it was empty.

**Fix.** `status` heeds that word too. That alone took up to an hour, since a keeper compares with one neighbour every fifteen minutes. So when labs come back into its view and another stays away, it also asks the last of them.

**Cost.** One call of about 400 bytes after each such return. No message changes.

**What stays.** `status` does not list a lab that died in its drain. It asks nobody, and cannot tell that from a lab that still drains. `health` and `write-off` do ask, and name it.
The two lists were not merged, since a laptop has `missing` too, and only keepers have the other.
[They since have been](../decisions/one-table-of-peers.md), and a keeper now lists that lab.

**Test.** `TestKeepersThatWereCutOffFromADrainComeToListNoDrainedMachineAsMissing`.

**Storms.** Of 60 fresh ones, 90000152 and 90000155 then broke "no needless operator", with no wrong answer, and neither was traced. The second fails in the same way without the new call.
The first passes without it, and fails in the same way if the call is made and its reply ignored. So the call's timing brings that failure out, and what it learns plays no part.

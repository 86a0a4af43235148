# Keepers that were cut off from a drain listed that lab as missing for good

**Found by** an independent test of the operator's tools, once. In the simulator all three keepers of a cut-off campus still listed the lab two hours later.

**Cause.** `status` knew only of the drains that its node had seen. The keepers' list of labs, which `health` uses and neighbours compare, had the lab's word that it was empty.

**Fix.** `status` heeds that word too. That alone took up to an hour, since a keeper compares with one neighbour every fifteen minutes. So when labs come back into its view and another stays away, it also asks the last of them.

**Cost.** One call of about 400 bytes after each such return. No message changes.

**What stays.** `status` does not list a lab that died in its drain. It asks nobody, and cannot tell that from a lab that still drains. `health` and `write-off` do ask, and name it.
The two lists were not merged, since a laptop has `missing` too, and only keepers have the other.

**Test.** `TestKeepersThatWereCutOffFromADrainComeToListNoDrainedMachineAsMissing`.

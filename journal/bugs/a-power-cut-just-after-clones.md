# A keeper that had found its clone said that it could reboot

**How it showed.** Storm 132 at cc757d87 broke "no needless operator" (simulated). Ten of a list's fifteen members were written off, and two of the other five were cloned.
Six seconds into the calm, the drill cut everybody's power. After the vouch, the pending proposal never opened.

**Cause.** The two had found their clones in a history, and had drawn new disks. They still voted as themselves, but could have no heirs. After the power cut three members were left, a quorum was five,
and the written-off agree only with *all* the rest. That wait is right: the run that is now nobody's heir may be the clone, with the member at work beyond a cut. The contract counts a vouch for a cloned disk as untrue, and asks for a write-off.
The judge agrees, for it counts such a member as lost. But two tests compared runs and not disks: `/readyz?voting`, and the drill's wait for the storm's damage to be mended.

**Fix.** Both now wait until the lists have the new disk. The drill does so only for cloned machines, so it still strikes at once after a write-off.

**Test.** `TestKeepersThatHaveFoundTheirClonesHoldUpRebootsUntilTheyAreListedAnew`.

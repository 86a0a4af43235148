# A vouch behind a cut named only the keepers near its node

**How it showed** (simulated). Among 56 labs, a node that was cut off named fewer than it had missed.

**Cause.** A node knows only the keepers that share a list with it, so no change to the roll call can name the others.

**Fix.** Once any keeper is silent, the command also goes by the authority's list of members, as `write-off` does, and says for each campus who did not answer.

**Test.** `TestAVouchBehindACutNamesFarKeepersToo` now runs the command. The simulated test of that name asked it of the node alone.

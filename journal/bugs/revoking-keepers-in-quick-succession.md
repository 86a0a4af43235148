# Revoking keepers in quick succession left a permanent gap

**Found by** an independent test of the operator's tools.

**How it showed.** The guide said to revoke at most two lab machines at a time. A script revoked six of twelve in pairs, and waited between pairs for three copies and a good `health`. Absent keys then got 503, and the advised write-off made that permanent.

**Cause.** A revoked keeper hands nothing over. Four that go within seconds are too many for a list that has yet to be replaced. Neither the command nor the guide waited for that.

**Fix.** The command leaves six seconds after the last revocation of a member that may store. It then waits while `ok-to-stop` says unsafe, for 30 s at most. It never refuses, since that ruling is the word of the member that is to go, and `--now` skips both waits.
The guide says to drain a machine that is merely retired.

**What failed.** The ruling alone left the gap in several runs. It called the fourth revocation safe a tenth of a second after the third, probably because that order had not yet spread.

**Cost.** Six seconds for each keeper in a row (measured), and 30 s more where the network cannot spare the machine. Revoking too many that way, or with `--now`, still needs a write-off.

**Tests.** `TestAKeeperIsRevokedOnlyOnceTheLastRevocationHasSpread` and `TestARevocationWaitsWhileItIsUnsafeUnlessItIsUrgent`. The case on real processes passes in five runs of five, two of them with no pause.

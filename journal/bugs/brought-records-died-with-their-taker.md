# Brought records died with the one keeper that took them (mended)

**How it showed.** An independent reader of 1502c697 wrote the story. Labs are restored from a backup and vouched for, a former keeper brings its records, and the keeper that took them dies before it has passed them on.
Acknowledged blobs then got 404 three minutes later, although the former keeper ran. Seven of eight seeds failed (simulated). No release had this.

**The cause.** To save upkeep, a bringer remembered which spans had been taken since the vouch, and did not bring them again. But *taken* is one keeper's word, and not a quorum's.

**The fix.** That memory is gone. After any change of its view a former keeper brings everything again, as v0.3.1 does, and receipts keep the repeat small.
`TestRecordsAreBroughtAgainIfTheirTakerDiesJustAfterAVouch` passes on all eight seeds.

**The price.** The saving was 2,000 B/s at the worst lab after a reboot of all, [among 600 nodes](../decisions/receipts.md). Figures for such a reboot that were taken between those two commits are too low.
It could be had safely by remembering only what a quorum has synced.

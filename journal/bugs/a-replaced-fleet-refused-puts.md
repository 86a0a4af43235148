# A fleet that was replaced lab by lab refused puts

**Found by** an independent test on real processes. v0.3.0 took those puts.

**How it showed.** Thirty labs were replaced one by one, three times over, each as soon as every blob had three copies again. v0.3.1 took 619 puts of 856 (real), and a vouch did not bring the rest back.
It looked the same when a few old holders returned to a fleet that had been replaced meanwhile.

**Cause.** Repair, handshakes and newcomers took the room under the ceiling on upkeep. A change of configuration may take a floor after 20 s, but that wait began anew with each move of the list, so it waited the full minute.
A lab died every nine seconds, so seven of the 24 members were dead by then, and the configuration could never be retired. Simulated, half of the partitions were in doubt after twenty replacements.
A list that no change can give its 404s back is in no hurry, so it went on waiting until the living were no quorum. No vouch helps then.

The old holders were not the cause. But they waited up to a minute for their votes, since their leaders took a first call to them for routine work, and so did they.

**Fix.** A configuration that has lost three members [waits neither for room nor for a still list](../decisions/votes-before-the-ceiling.md), and a machine that lacks its vote reports at once. Real processes then took every put.

**Tests.** `TestAFleetThatIsReplacedLabByLabKeepsItsPutsAnd404s` and `TestOldHoldersReturnToAFleetThatWasReplacedMeanwhile` fail without it.

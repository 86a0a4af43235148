# A fingerprint hid a drain

A laptop went on listing a drained lab machine as missing (`TestALaptopListsNoDrainedMachineAsMissing`, one seed of ten).
We first suspected the new notices. In fact two keepers in its poll had the same two-byte fingerprint, and its source named only the first place, which was the other's.
The source now names every place that matches. The test is `TestADrainedKeeperIsNamedThoughAnotherHasItsFingerprint`.

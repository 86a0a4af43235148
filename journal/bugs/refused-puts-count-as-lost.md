# What a refused put left was counted as lost

**Found by** an independent test of the core, on real processes.

**How it showed.** Only one keeper had room, so puts were refused, but left a copy there. Once that machine was wiped, `health` failed and `authority lost` listed those blobs. None had been acknowledged.

**Cause.** Repair gave every copy a record, since a holder cannot tell a refused put from one whose record has been lost. The audit counts records.

**Fix.** A keeper of the key makes a first record only once there are three copies. A get finds its copy without one, since it asks all the key's keepers. To pass over records that name under three holders would have hidden real losses.

**Cost** (not measured). An acknowledged blob that has lost all its records is recorded again only after repair has made its third copy. A holder that is not, or no longer, a keeper of the key still records its copy at once, since nobody would find it otherwise. That record is tentative: it has version 0, yields to any other, and is not counted until the blob has three copies.

**Test.** `TestWhatARefusedPutLeftIsNotCountedAsLost` and `TestWhatARefusedPutLeftOnAFormerKeeperIsNotCountedAsLost`.

# Larger disks overran the reserve for third copies

**Found by** an independent test of repair, on real processes.

**How it showed.** Fifteen labs, three with twice the disk, took puts until they refused. Two of the larger died. After 90 s all stores were full, and 60 and 73 of about 870 blobs had two copies, in two runs. Three of each would have fitted.
With equal disks all was mended in 9 s. With equal disks on campuses of 2, 2 and 10 labs, two blobs stayed short in one run of two.

**Cause.** [The reserve](fourth-copies-keep-third-ones-out.md) assumed that each pair of machines shares about as many blobs, with a margin of five thirds. Two labs with twice the disk share about four times as many.

**Fix.** A store now keeps free what it shares with its worst pair of partners. We had thought that it must know what the two largest stores share. But the survivors' own shares add up to twice that.

**Tests.** `TestThirdCopiesHaveRoomAfterTwoLargerDisksDie`, in which 60 of 441 blobs had stayed short (simulated), and `TestThirdCopiesHaveRoomWhateverTheDisks`.

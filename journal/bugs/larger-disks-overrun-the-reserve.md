# Larger disks overrun the reserve for third copies (open)

**Found by** an independent test of repair, on real processes.

**How it showed.** Fifteen labs, three with twice the disk, took puts until they refused. Two of the larger died. After 90 s all stores were full, and 60 and 73 of about 870 blobs had two copies, in two runs. Three of each would have fitted.
With equal disks all was mended in 9 s. With equal disks on campuses of 2, 2 and 10 labs, two blobs stayed short in one run of two.

**Cause.** [The reserve](fourth-copies-keep-third-ones-out.md) assumes that each pair of machines shares about as many blobs, with a margin of five thirds. Two labs with twice the disk share about four times as many.

**Not fixed.** No fix has been tried. The reserve would have to follow what the two largest stores share, and a store knows only what it shares itself.

**Test.** `TestThirdCopiesHaveRoomAfterTwoLargerDisksDie`, which is marked: 60 of 441 blobs stay short (simulated).

# Another login's slow downloads stopped the owner's gets

**How it showed.** Another login opened 32 blobs of 2 MiB and 200 of 300 KB, and read a little of each now and then. Every get of the node's own user was then 503, for as long as that went on.
Found by an independent check of hostile clients.

**Cause.** Requests were kept for the owner, but no room for their bodies. The spool's memory, and the 192 files that clients may hold, went to whoever came first.

**Fix.** Anybody may hold 144 of the files and three quarters of the spool's disk. Beyond that the node asks who is calling, and lends only to its own user or a holder of its token.
A body that the owner has open counts against the others' share as soon as one of them opens it too, so they cannot inherit the rest.

**Cost.** Other logins together get 503 at 144 bodies in files, where it was 192, or at 24 of the largest, where it was 32. They can still hold all of the spool's memory, so the owner's bodies then need a disk that takes writes.
No format or protocol changes.

**Tests.** `TestAnotherLoginsDownloadsLeaveRoomForTheOwners`, `TestOtherLoginsLeaveFilesAndDiskToTheOwner`.

The check's script read on from its first 224 downloads, and crashed on those that are now refused. It was mended to read from all that have bytes, and still fails on the old program:

    -[s.recv(2048, socket.MSG_DONTWAIT) for s in socks[:224]]
    +[s.recv(2048, socket.MSG_DONTWAIT) for s in socks if select.select([s], [], [], 0)[0]]

**Another route.** A second check found that the owner was refused a large file by its sum if another login, which had used up its share, began the proof of that file first. A proof reads with the rights of whoever began it.
The owner's proofs are now apart from other logins', and eight of the 64 places are kept for them. A file that both ask for at once is hashed twice. `TestTheOwnerIsNotRefusedWithAnotherLoginsProof` shows it.

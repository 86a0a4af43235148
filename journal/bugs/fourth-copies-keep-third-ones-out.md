# In a full fleet, fourth copies kept third ones out, and at night still can (open)

**Found by** an independent test of the core, on real processes.

**How it showed.** Fifteen labs took puts until they were full, and two died. There was room for three copies of everything, but 90 s later 180 blobs had four, 35 to 40 had two, and one or two had one. The next crash lost those.

**Cause.** Puts could fill a store to its last byte, and only a fifth copy is ever deleted.

**Fix.** Each store keeps a reserve (`placement.Reserve`) that only blobs with under three live copies may take. To delete a fourth copy in its place would break a promise.
Among n machines, two crashes leave 12/(n(n-1)) of the blobs with two copies, so each survivor must take 3/((n-1)(n-2)) of what it holds. The reserve is five thirds of that, and at least 5%.

**A wrong guess.** We thought that the reserve was enough. But a put that is refused for want of room leaves one or two copies, and repair took those for last copies.
Six real labs that had acknowledged 308 blobs held 352, and 57 stayed at two copies. So a blob of which nothing shows that it ever had three copies now takes none of the reserve. Its repair is routine work for a holder that saw its put go unrecorded.
In an overload such leftovers had also gone ahead of acknowledged blobs.

**Cost.** Puts are refused at 95% full among twelve keepers or more, at 94% among ten, 89% among eight, 80% among six and 71% among five. The reserve is not sized for the loss of a campus.

**Still open.** A hand-over fills the labs that stay on to 99% with copies of blobs that have under three awake, and puts must go on at night. Holding those copies to 94% left blobs at two copies after two campuses were lost at night (simulated).
So there is no reserve while [two or more labs](two-closing-labs-stopped-all-puts.md) are closed. To keep one, a store would have to count the night's copies apart.

**Tests.** `TestFourthCopiesMakeWayForThirdOnes`, `TestRefusedPutsLeaveTheRoomForThirdCopiesFree`, and `TestTheNightsPutsLeaveRoomForThirdCopies`, which is marked.

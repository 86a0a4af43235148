# In a full fleet, fourth copies kept third ones out

**Found by** an independent test of the core, on real processes.

**How it showed.** Fifteen labs took puts until they were full, and two died. There was room for three copies of everything, but 90 s later 180 blobs had four, 35 to 40 had two, and one or two had one. The next crash lost those.

**Cause.** Puts could fill a store to its last byte, and only a fifth copy is ever deleted.

**Fix.** Each store keeps a reserve (`placement.Reserve`) that only blobs with under three live copies may take. To delete a fourth copy in its place would break a promise.
Among n machines, two crashes leave 12/(n(n-1)) of the blobs with two copies, so each survivor must take 3/((n-1)(n-2)) of what it holds. The reserve is five thirds of that, and at least 5%.

**A wrong guess.** We thought that the reserve was enough. But a put that is refused for want of room leaves one or two copies, and repair took those for last copies.
Six real labs that had acknowledged 308 blobs held 352, and 57 stayed at two copies. So a blob of which nothing shows that it ever had three copies now takes none of the reserve. Its repair is routine work for a holder that saw its put go unrecorded.
In an overload such leftovers had also gone ahead of acknowledged blobs.

**That formula was replaced.** It assumed equal machines, so it [fell short beside larger disks](larger-disks-overrun-the-reserve.md) and [jumped when a fifth lab joined](an-added-lab-stops-all-puts.md). And it was [switched off at night](two-closing-labs-stopped-all-puts.md), when puts could use the room up.
Now each sweep of repair measures the room of the blobs that the store shares with each pair of other machines, and the store keeps free what it shares with the worst pair. A blob with only three copies counts twice.
Each blob that two crashes leave at two copies has two surviving holders, so the reserves add up to twice the need. A store keeps no more than the blobs that it lacks would take, and 5%. A reply to a repair tells the reserve, in an optional last field.

**Wrong guesses on the way** (simulated). To count only the keepers that answer ended the reserve just when two of five had crashed. The leftovers of refused puts passed for blobs that the store no longer lacked, and so shrank the reserve that was to keep them out.
Other copies may still fill any store to 80%, since a fourth copy saves as much as it takes. Such leftovers may not.

That [did not cover three or four larger disks](three-larger-disks-took-too-much.md).

**Cost.** Reckoned for equal disks, puts are refused at 95% full among twelve keepers or more, or a little sooner, at 87% among eight, and at about 76% among five or six. A small disk that shares all its blobs with two large ones is only half used.
Where a hand-over fills four or more labs that stay on beyond their reserve, puts are now refused until the morning. The reserve is not sized for the loss of a campus.

**Tests.** `TestFourthCopiesMakeWayForThirdOnes`, `TestRefusedPutsLeaveTheRoomForThirdCopiesFree` and `TestTheNightsPutsLeaveRoomForThirdCopies`.

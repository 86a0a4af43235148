# L3: a campus's dead machines counted as asleep

**How it showed.** Found by an independent review of 7103b56. Three of one campus's four labs died in the hour before closing time, while all others were on.
Nothing was repaired, and two more deaths lost 14 to 26 of 2,000 blobs.

**Cause.** A campus with four machines judged its own closing, by a bare majority. Three deaths vouched for each other. The loss of a whole campus does so under any such rule, for it looks just like its closing.

**Fix.** A campus has closed only if nine in ten of its machines with that habit are silent. And since that is still a guess, no blob rests on it:
a blob is urgent unless it has three live or sleeping copies without the sleeping ones of any one campus.

**Cost.** A blob that has two of its four copies on a campus that closes gets a fifth on its first night, and keeps it until the room is needed.
That is most blobs in a network of two or three campuses that close, and few where there are more. On one campus, the machines that stay on are sent three copies of everything, as far as they have room.
A campus of under ten that leaves one machine on counts as down, and not as asleep. None of this was measured. No format or message changes.

**Tests.** `TestTheLossOfACampusAtClosingTimeIsRepaired`, and new rows in `TestNeedIsAsUrgentAsTheRisk` and `TestAMachineIsAsleepOnlyWithThoseThatShareItsHabit`.

## Two campuses

**How it showed.** Two campuses that were lost in their usual night still counted as asleep on one of them, for up to 18 hours. Two more crashes could then lose a blob.
Nothing in reach tells such a loss from a night, so a blob must be safe in both.

**Fix.** A blob needs three copies that are awake. So that a night still moves nothing, a put gives three copies to machines that stay on, where it gave two.
A blob that lacks them gets the rest on its first night, and keeps them until the room is needed.

| A blob that lacks them is | Why, or why not |
|---|---|
| Urgent | Urgent copies may take a store's last byte. Where most campuses close, each night would fill the rest, and leave no room for a put or for a loss that is certain. |
| Routine | Chosen at first. It begins at once, but behind the urgent, and stops at stores that are 90% full. |

**Cost,** simulated with 40 TB on 600 lab machines of 1 TB, of which half close, on one seed. Ten days moved 61 TB where they moved 36, and 254 TB were stored where 230 were. The fullest disk was at 80%, and not 73%.
In return 2% of the blobs had under three copies in reach at the worst time of the tenth day, where 17% had.
With half the disk that [the manual](../../docs/capacity.md) asks for (20 TB on 150), nine days moved 86 TB where they moved 47, some disks were full on most nights, and the machines that stay on had no room to protect most blobs.
We also tried making the third such copy by day. In a fleet as tight it crowded out other blobs' first, and 99.4% were in reach at night where 99.9% had been.
Where machines stay on at only two campuses, one of those has two copies, so its outage is no longer free. No format or message changes.

**Tests.** `TestTheLossOfTwoCampusesAtClosingTimeIsRepaired`, `TestTheLossOfTwoCampusesIsRepairedWhereEveryCampusCloses` and `TestABlobNeedsThreeCopiesThatAreAwake`.
`TestAUsualNightMovesNothingAndLeavesThreeCopiesAwake` replaces a test whose control, an outage at noon, now moves nothing either, and which counted blobs from before the habit. It also counts the copies in reach.

## Stores that are nine tenths full

**How it showed.** Found by an independent check of repair. With every store 90.2% full, 342 of 1,600 blobs stayed at two copies, none counted as at risk, and two more crashes lost 6.

**Cause.** The third waking copy was routine, and a store that is 90% full takes none of those.

**Fix.** It has a reason of its own, *night*. That comes right behind the urgent, counts as at risk, and may fill a store to 99%. The last hundredth stays for puts and for losses that are certain,
since where most campuses close a night would use up any room that it is given. A fleet that has only that hundredth left counts as having no room for a night, and says so.
In the case that showed it, every blob now has three copies after 10 to 11 s (measured, three seeds).

**Cost,** simulated on one seed with a third of the disk that the manual asks for (20 TB on 150 lab machines, of which half close). Six days moved 85 TB where they moved 62, and the fullest disk was full on every night, not only on the first two.
At the worst time of the last four days 99.5 to 99.9% of the blobs were in reach, where 99.6 to 99.98% had been. A fleet whose stores stay under 90% makes the same copies as before.
The reasons in a request to store have new numbers (link version 6).

**Tests.** `TestTheLossOfTwoCampusesAtNightIsRepairedThoughStoresAreNineTenthsFull`, `TestANightThatFindsNoRoomCountsAsARiskAndIsQuiet` and `TestAStoreThatIsNineTenthsFullTakesACopyOfABlobWithTwoAwake`. Each fails without the fix.

**The last hundredth** was not kept after all, as an independent check read in the code: a store just under 99% took a night's copy of any size that fitted. The copy must now end within the 99%.
`TestNoCopyForANightReachesIntoTheLastHundredth` shows it. It costs a night at most one blob's room in each store.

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
| **Routine** | Chosen. It begins at once, but behind the urgent, and stops at stores that are 90% full. |

**Cost,** simulated with 40 TB on 600 lab machines of 1 TB, of which half close, on one seed. Ten days moved 61 TB where they moved 36, and 254 TB were stored where 230 were. The fullest disk was at 80%, and not 73%.
In return 2% of the blobs had under three copies in reach at the worst time of the tenth day, where 17% had.
With half the disk that [the manual](../docs/capacity.md) asks for (20 TB on 150), nine days moved 86 TB where they moved 47, some disks were full on most nights, and the machines that stay on had no room to protect most blobs.
We also tried making the third such copy by day. In a fleet as tight it crowded out other blobs' first, and 99.4% were in reach at night where 99.9% had been.
Where machines stay on at only two campuses, one of those has two copies, so its outage is no longer free. No format or message changes.

**Left.** Where every store that is awake is 90% full, no such copy is made. An independent check lost 6 blobs of 1,600 so, with two more crashes. The last tenth is kept for puts and for losses that are certain,
since a night would otherwise use it up: that is reasoned, and was not measured. It is a known issue: `TestAStoreThatIsNineTenthsFullTakesACopyOfABlobWithTwoAwake`.

**Tests.** `TestTheLossOfTwoCampusesAtClosingTimeIsRepaired`, `TestTheLossOfTwoCampusesIsRepairedWhereEveryCampusCloses` and `TestABlobNeedsThreeCopiesThatAreAwake`.
`TestAUsualNightMovesNothingAndLeavesThreeCopiesAwake` replaces a test whose control, an outage at noon, now moves nothing either, and which counted blobs from before the habit. It also counts the copies in reach.

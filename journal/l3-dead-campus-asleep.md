# L3: a campus's dead machines counted as asleep

**How it showed.** Found by an independent review of 7103b56. Three of one campus's four labs died in the hour before closing time, while all others were on.
Nothing was repaired, and two more deaths lost 14 to 26 of 2,000 blobs.

**Cause.** A campus with four machines judged its own closing, by a bare majority. Three deaths vouched for each other. The loss of a whole campus does so under any such rule, for it looks just like its closing.

**Fix.** A campus has closed only if nine in ten of its machines with that habit are silent. And since that is still a guess, no blob rests on it:
a blob is urgent unless it has three live or sleeping copies without the sleeping ones of any one campus.

**Cost.** A blob that has two of its four copies on a campus that closes gets a fifth on its first night, and keeps it until the room is needed.
That is most blobs in a network of two or three campuses that close, and few where there are more. On one campus, the machines that stay on are sent three copies of everything, as far as they have room.
A campus of under ten that leaves one machine on counts as down, and not as asleep. None of this was measured. No format or message changes.

**Left.** Machines of two campuses that are all lost in their usual night still count as asleep on one of them, for up to 18 hours. Nothing in reach tells that from a night.
To count no sleeper at all would copy the whole of every closing campus to those that stay on. It is a known issue: `TestTheLossOfTwoCampusesAtClosingTimeIsRepaired`.

**Tests.** `TestTheLossOfACampusAtClosingTimeIsRepaired`, and new rows in `TestNeedIsAsUrgentAsTheRisk` and `TestAMachineIsAsleepOnlyWithThoseThatShareItsHabit`.

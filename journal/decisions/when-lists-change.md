# When lists change, under the one account

The fifth attempt at the cost of changing configurations, after [blocks](blocks.md), [waiting in large fleets](reports.md), [cheaper changes](../bugs/b2-cheaper-changes.md) and [work that can wait](../bugs/b2-work-that-can-wait.md).
Those had left two regimes, on either side of 500 nodes, eight waits, and two accounts for searches of records. Now there is one debounce, one table of urgencies and one question to the ceiling.
All figures are simulated, at 1% loss and on one seed, while the gossip was being changed too. "Reports" is a keeper's mean, sent plus received, in B/s.

## What failed

| Attempt | Outcome |
|---|---|
| Every report waits for room, behind the gossip and the heartbeats | A fleet of 3,000 had no configuration for 97% of its partitions after 10 s. In `shocks` the heirs of a mass reboot were not replaced within the minute. Gossip takes all the room in exactly those minutes, and waiting made more work: members posted notices, deputies stood in, and reports were asked for again. One laptop carried 11,000 B/s of lookups for boards. |
| The callee may say "later" | A refusal took 230 bytes, and an answer 300. After a heal each keeper was turned away 53 times. Callers now hold back on what the callee's last message said, and a report is always answered. |
| Each round of a change asks for room anew | A list that is open, and that only some members know of, refuses puts. In `roll-out` 915 partitions did after 10 s. A change now asks once, before it proposes. None refuse. |
| Changes after deaths wait up to 30 s | Labs that died three every 14 s lost their 404s for good. A list that can bear few more deaths now waits 2 s. So does the retirement of a small list: without that, 2 seeds of 6 needed a write-off straight after growth. |
| A deputy leaves a leader without room alone | A leader that could not catch up never had room, and was never passed over. |
| Leaders compare records ever more rarely, whatever comes in | A record whose relay was lost stayed missing for minutes (storm 1 of that day). New keys now bring the next comparison back to a minute, from either side. |

**So the limit does not hold by construction.** Puts and 404s wait for room only so long. A change is finite, about 30 KB for each keeper, while a list that lags can cost a vouch or a write-off.

## What each change gains

| Change | Without | With |
|---|---|---|
| A cut that leaves puts a quorum is followed only when there is room. Most heal first | A split: 989. Its heal: 1,890 | 404 and 810 |
| Heirs that are vouched for count as backers, so a proposal goes to 6 and not 25. With it, a restarted leader lets its view fill | Every lab reboots: 1,160, and 221 KB for the busiest | 939, and 98 KB |
| A member is called where it last was, or has just reported from, before it is looked up | 81 lookups a minute for each keeper, as drafted laptops resign | 7 to 26 |
| Comparisons slow down from one a minute to one in eight while no key comes | 162 in a calm | 20 (reckoned). Under the consortium's puts it stays at 162 |
| A put's record is not relayed to the nine that have it | 23 datagrams | 15 (reckoned) |
| Relays go as one batch for each keeper, and wait up to 8 s after a wasteful one | Up to 552 datagrams a second | Up to 46 (reckoned). In a split their bytes did not fall: they are mostly records |
| A newcomer that has just answered does not see the proposal, and a list that has lost nobody is not asked afresh for 10 s | `first-day` with 70 nodes: 1,347 | 975 |
| Locations are pulled only between keepers of one list | | Not measured by itself |

A relay's envelope, and whatever it brings in vain, now counts as upkeep. It was booked as repair.

The thresholds for laptops and for newcomers became one rule: *n* differences wait a *n*th of three minutes.

## After 6,000 real nodes

There storage took a keeper 2,766 B/s while the blobs were put, and 3,415 in a split, in which two labs spent 480 and 710 KB within ten seconds (measured). Simulated with 80 labs of 600 copies each, or 350 labs split 30 to 70:

| Fault, now mended | Before | After |
|---|---|---|
| A holder that had not seen a record published its own of the same version, which went to the whole list again | Relays after the puts: 1,033 | 96 |
| Two holders mended the same record, and both relayed it. With the mend above | Relays in a split: 5,671. Its worst minute: 8,738 | 3,928 and 5,789 |
| A change asked for room again after its round of fresh reports, found none, and began anew | 26 such calls a minute for each keeper | 11 |
| After a write-off, early keepers brought their old histories of the whole ring with no regard for room: 17,022 among 2,400 nodes. Far ones that do not wait for them now wait for room | The worst minute among 160 labs: 5,813 | 3,771 |
| A member whose lookup went astray sent one keeper all its histories, again for each partition. That may be what the two labs did; it was not proved | 99 KB | Under 10 KB at the two busiest |

## What is left

- In a boot each early member is called three times by every new leader, and those calls do not wait.
- The keeper with the lowest id leads two ranges, and is nearly always the busiest of a small fleet.
- After a mass reboot each heir still reports to most of its leaders, who were about to call: a fifth of that minute's reports.

# Lists under a hard account

**The waiting and its quota have been [replaced](a-bounded-wait-for-room.md),** since they made votes and 404s late. The savings in the first table stay, but for its last two rows.

The aim was that no report, pull or relay should overdraw [the account](one-account-for-upkeep.md). **That was not reached:** one quota is left. Figures are simulated, on one seed, with 80 to 100 labs.

## Where an event's bytes went

One change of every list must cost a keeper [35 KB](heads-of-blocks.md). A lost campus took 34 to 37, and its return 38, so the changes themselves were at their roofline. The waste was around them.

| Change | Without | With |
|---|---|---|
| A history that adds nothing needs no records, so whoever has fewer pulls first. It replaces the rule by which a pull yielded | A campus returns: 7.2 KB of vain searches begun by each keeper, and a worst minute of 5,364 B/s | 2.7 KB and 4,830, with sketches for small sets too |
| A full list of labs that can still take puts waits three minutes for a split to heal | 1.0 changes for each leader in the split, and 93 KB of reports at the heal | 0.1, and 26 KB |
| A restarted keeper posts no notice until its view has filled | 24 KB at the keeper of a board | Under 2 KB |
| A report that has arrived is always answered | 13 KB of "later" at the fullest keeper | None |
| A member without room is passed over, and keeps its seat | | Not measured by itself |

The second has a price: a further failure within those three minutes can stop a list's puts until the heal, or a write-off.

## What must still go without room

| Tried | Outcome |
|---|---|
| Everything waits, with a floor of 15 KB for puts | `rush` took 63% of puts and `first-day` 56%. Gossip fills a boot's minute. When heads wait, all other leaders step in, so reports cost more than with no waiting at all. |
| A floor of 100 KB | Puts were taken, but reports took 103 KB in place of 43, and partitions were in doubt after a minute. Callers did not yet hear of the floor, and views were slow in that version too. |
| Only a partition's first configurations do not wait | The best for upkeep: in `shocks` a lost fifth took 4,309, its return 4,469, a split 4,326, its heal 4,724, and a reboot of all 5,802. But labs that had all rebooted under load lacked their votes 80 s after the vouch, a write-off was obeyed late, and one storm of twenty broke. And one leader with a wrong view spent 3 MB. |
| With that, any change goes once it has waited 40 s | The same tests failed, and two storms of sixteen. Relays were routine work in that run. |
| **Heads, first histories, heirs, write-offs, lists that were left behind and overdue changes share a quota** of 120 KB and 1,000 B/s | Chosen. Votes were back 3 s after the vouch. The same five events took 4,682, 5,007, 4,870, 5,924 and 7,462, with gossip that had become dearer meanwhile. |

That rate was then raised to 2,500 B/s. With one reboot every ten seconds beside two crash loops, labs were without their votes for 15 to 42 s, and four seeds of five needed a vouch.
At 2,500 it is 9 to 17 s, and none did. 4,000 gained little more. The price is that such work may take 270 KB of a minute. The events above were not measured again.

The quota bounds what a node begins, and not what it answers. Calls to boards, and the first 3 KB of a hasty exchange's pull, do not wait either.

## What is left

- Labs that were off for long enough to lose their seats take about 65 s to say that they vote, since their own first minute is full. After a quick reboot they take 6 to 11 s.
- A relay names each holder in eight bytes, and most of its waste is that and its envelope: 700 B/s each way while a fleet is being filled.

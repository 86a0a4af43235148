# Silent labs keep their seats, up to five

[A list that shrinks to four](../bugs/a-list-shrank-to-four-behind-a-cut.md) makes any two of its members a quorum. Options that are not said to be built were only reasoned about.

| Option | Outcome |
|---|---|
| Make no change while it would shrink under five | Four of twelve would need all four for each put, and the reboot of one would stop them. Four of six could not bear one more loss. |
| A quorum of three in a list of four | It changes the rule that every stored history and every old node rests on, and a network of four could not bear two reboots. |
| Fill up to five with silent members, until an order | My first plan. But a lab that died long ago would make a campus's power cut wait for a vouch among four, and any reboot among three. With laptops that would be every small network. |
| Fill up with silent labs: until an order if the voters cannot retire their lists, and else one seat for ten minutes | Built and kept. |
| Also keep seats until the list is spread again, where the voters cannot retire a spread one ([patch](five-seats-spread.patch)) | Built, and not kept. It passes `TestACampusThatWasCutOffWithTwoOtherLabsIsLost`, broke no other story, and 400 storms had no wrong answer. But labs that go off campus by campus without a word would stop puts on the last campus (reasoned), and a full list has no seat to give. Puts waited for a vouch in 99 of those storms, against 87, though other changes lay between the two builds. |

Any three of five are a quorum on any campuses, and a put needs three machines anyway. So a kept seat costs no put while three members have their votes, and four with a dead fifth need three answers for a 404, as four alone do.
It is safe as distant members are: the rule never asks that a member has heard of its list. A machine that is written off or revoked keeps no seat, since an order does not apply to later lists.

## What it costs

| Situation | Before | Now |
|---|---|---|
| Four behind a cut, or left of many. One reboots, or is lost | Puts go on | The same |
| Two of those four reboot at once | Puts go on, 404s wait | Puts wait too, for a vouch or the end of the cut |
| Three behind a cut, or left of many. One reboots | Puts go on, 404s wait | Puts wait too, for a vouch, the write-off of the silent or the end of the cut |
| Four of five or six, in their first ten minutes. Two reboot at once | Puts go on, and 404s too if the two are one campus of three | Both wait for a vouch, or for the silent lab |
| Labs that hand over before they close, drain or are written off, laptops that leave, and lists with five who answer | | No change |

In the same places, a lost disk in place of a reboot now needs the write-off before puts go on.

| 400 fresh storms, from seed 7700001 | Before | Now |
|---|---|---|
| Broke a promise | 0 | 0 |
| Puts acknowledged, and refused | 15,181 and 7,517 | 15,232 and 7,503 |
| Needed a write-off | 76 | 76 |
| Puts waited for a vouch, or only 404s did | 89 and 11 | 87 and 13 |

The storms' judge goes by the last agreed list, so it passed the bug too. These figures show only that the rule costs little there.

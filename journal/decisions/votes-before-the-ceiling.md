# Votes before the ceiling on upkeep

Figures are simulated unless they say real. This replaces part of [a bounded wait for room](a-bounded-wait-for-room.md).

## The problem

In v0.3.1 every change of a configuration waited for room under the ceiling on upkeep, for up to a minute. Four symptoms had that one cause.

| Symptom | What waited |
|---|---|
| [Quick power cuts needed a vouch](../bugs/quick-power-cuts-need-a-vouch.md) | The change that takes a rebooted member's heir in. The next cut came first. |
| [A fleet that was replaced lab by lab refused puts](../bugs/a-replaced-fleet-refused-puts.md) | The change that drops dead members. Seven of 24 died meanwhile, and the configuration could never be retired. |
| [Keepers gave a margin of 2 where it is 3](../bugs/a-short-list-kept-its-margin-low.md) | The change that fills a short configuration, after a start or a healed cut. |
| [A call-up took minutes](../bugs/call-ups-were-slow-and-piled-up.md) | The leaders' searches through what former keepers bring. |

The ruling is that work which gives a machine its vote back never waits for the limit, and still counts against it.

## What never waits

`reconfig/votes.go` has the rules. Such work has the priority `Vital`, which travels in the report, so the pulls at both ends do not wait either.

| Who | When |
|---|---|
| A leader | A member is back in another run, and has yet to be replaced or to hand off. |
| | The configuration is shorter than the preference list, unless the fleet is still outgrowing its first configurations and nobody is back. |
| | A configuration has lost three members, or one of under sixteen, and can still be retired. It then does not wait for a still list either. |
| | A follower has yet to hear that its former run is retired. |
| A member | It has rebooted, and `/readyz?voting` would say no because of this partition. |
| A former keeper | It brings its records for a call-up. |

The third is more than the ruling asks, since the dead get no votes back. But the configuration is about to lose its own for good, and no rule that waits was enough.

A source that says `Vital` is believed for 1 MB of searching, and then 500 B/s, so a liar cannot keep a search going at the speed of the link.
Two waits remain. A full uplink still holds all upkeep to its floors, since no list can change while the ring is broken. And the third change in a row for one member in a crash loop waits 20 s.

## The options, and what each change gains

`TestAFleetThatIsReplacedLabByLabKeepsItsPutsAnd404s` and `TestOldHoldersReturnToAFleetThatWasReplacedMeanwhile` replace 30 labs, one in about 6.5 s, on six seeds each.

| An endangered configuration | Runs that left some partition in doubt for good |
|---|---|
| Waits for room, as in v0.3.1 | 2 of 2, and in 2 more puts were refused before the end |
| Does not wait for room, but for a still list | 6 of 12 |
| Waits for a still list for 3 s at most | 2 of 12 |
| **Waits for neither** | 0 of 12 |

A shorter wait for room was not built. A view takes five seconds to notice a death, and a new leader as long to hear its followers, so 3 s of waiting is already too much.
[An earlier attempt](../bugs/a-staggered-power-off.md#an-attempt-at-nine-seconds-which-was-undone) to hurry such changes gave up the margin when labs were switched off room by room. This one keeps the wait for a silent campus, and both of those stories pass on all of 68 runs.

| Change, each added to those above it | Gain |
|---|---|
| The leader's changes for heirs, and one second's wait for the rest of a campus in place of three | An independent review measured quick power cuts: 0 of 12 seeds before, 10 of 12 with the first, 32 of 32 with both. |
| A short configuration, if a keeper that the leader had lost is back | The margin is back 5 s after a healed cut on 1 seed of 6, and after 23 to 25 s on the rest, as before. A leader on the small side has never lost those whom its configuration lacks. |
| Any short configuration | 4 to 5 s on 12 of 12. After a start of 18 or 24 labs the worst falls from 36 s to 13. A cold start of 40 labs takes 4,243 to 4,501 B/s, and took 4,234 to 4,455. |
| But not while a fleet of over 24 outgrows a configuration of under 16 | The trial `roll-out` takes 3,997 to 4,613 B/s on eight seeds. Without this exception it took up to 5,130, and at v0.3.1 up to 4,585. |
| The member's reports | Old holders that return have their votes within 50 s on 8 seeds of 8, where 4 did. |
| The pulls of a call-up, among 30 labs and 20 former keepers with 6,000 records | 404s are back after 19 to 81 s. It took 145 s and more, and over 310 s on every seed once other work had taken the room. |
| A pull of brought records answers within five seconds, so that a call-up can hasten it | 30 s at most, on six seeds. |

## The price

A patch night's worst minute is 6,120 B/s in the mean of eight seeds, and was 5,356. The worst seed takes 6,866. Its mark follows, and every other trial of 70 nodes keeps its bounds.

**A mass failure now passes the limit at a few labs, where it did not.** These are the worst minutes in B/s with full stores, among 1,200 nodes and on one seed each, with the labs that pass 5,000 in brackets. Seeds differ by a thousand and more.

| | A fifth is lost | A split | Its heal | `consortium` loses a site |
|---|---|---|---|---|
| v0.3.1 | 4,778 (0) | 7,474 (57) | 7,790 (70) | 4,449 |
| **As it is** | 5,465 (3) | 8,180 (60) | 9,571 (160) | 5,114 |
| Deaths that are seen within 6 s of each other wait as before | 4,299 (0) | 10,762 (87) | 11,335 (105) | not run |
| The same, unless the list has changed in the last 20 s ([patch](votes-before-the-ceiling-one-blow.patch)) | 5,759 (3) | 7,448 (51) | 8,847 (121) | not run |

The third row lost the 404s on 3 seeds of 6 when three labs die every nine seconds. The fourth kept them on 12 of 12 and passed every story, but gained nothing clear, so neither was taken. More seeds might show a gain in either.

The way down is fewer changes, not later ones: a keeper is in 24 lists, and each costs it as much.

## Wrong guesses

- That the refusals after a vouch came from the 32 lists that a history can hold in doubt. The histories that we looked at had five or fewer. Their current list had lost its quorum.
- That the margin fell because of the cut or the freeze. The independent check judges it at the calm start, before either. A cut does lower it too.
- That replacing the dead had to wait for stillness, or each blow would cost two changes. The small trials of mass failures stayed within their bounds without that wait. Then we believed that it was free, until the larger ones above.
- One seed of the first story "acknowledged a put without a quorum". The story had swapped two machines' addresses at the instant of an answer, so the judge credited the wrong one. The seventh vote was real.

## What it does not do

Thirty labs that reboot two every four seconds can still leave a gap until a vouch, with room or without. A leader that reboots in mid-change needs about six seconds to find its view and its followers again, and by then seven members are heirs.
The contract allows that gap. On real processes it arose in six runs of seven of `generations`, and each vouch ended it within the minute.

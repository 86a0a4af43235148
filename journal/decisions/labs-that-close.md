# Labs that close at night

**The problem.** A 404 needs about 18 of a list's 24 members, and a machine that is switched off hands nothing off. When two fifths of the labs closed within a minute, 2 to 9% of absent keys got a 404 until morning
(simulated at cf50dd8, by a review). Since [heirs need a vouch](heirs-need-a-vouch.md), each such morning would also need the operator.

| Option | Verdict |
|---|---|
| Hand over in a hook at shutdown | Too late: with one minute's notice 24 to 28% of 404s worked (simulated). And many labs just lose their power. |
| Labs that close store, but never vote | Lists would have twelve members by day, and all their records would still move each evening. Not built. |
| **They keep nothing where those that stay on suffice** | Chosen. Nothing moves in the evening. The test is the one that spares laptops, with room in stores and indexes added. |
| **Elsewhere they resign 15 minutes before they close** | Chosen. They say that they are labs but no keepers, which partners already took for an absence. So their copies stay, and whatever a night lacks is copied while they can still be read. |

No rule of quorums changed, and no message. An empty store is a spared lab's memory of yesterday's verdict, so there is nothing to save.

## Results

Simulated, `driftwood-sim trial days`, 1% loss. The power of half the labs is cut at one instant, three minutes into the hand-over.

| Nodes; labs that close, of all | Records | They | All have handed over after | Gets, puts and 404s in the worst of 14 minutes | Worst upkeep after the start, B/s |
|---|---|---|---|---|---|
| 90; 23 of 54 | 20,000 | are spared | | 100% | 2,525 |
| 90; 10 of 24 | 100,000 | keep by day, some of them | 32 s | 99% or more | 3,346 |
| 60; 10 of 26 | 800,000 | keep by day | 75 s | 100% | 5,763 |
| 130; 53 of 104, with sparing switched off | 200,000 | keep by day | 111 s | 99% or more | 6,017 |

So where labs keep by day, the busiest can pass the limit on upkeep in the evening. Half of that was their reminders to the leaders. With one each minute at most it was 4,898, though only 41 labs closed in that run,
but they then took over two minutes to learn that they were free. That was not kept. They now only skip a leader that has no room, whose gain was not measured.

On real processes, six labs of nine were told their hours, handed over, lost their power and came back, with puts and 404s at each step and no vouch (`TestLabsThatAreToldTheirHoursCloseAndOpenWithNoOperator`).

## What it turned up

**Leaders took labs that had resigned together for dead.** Many that leave the view at once are not called, since in a cut that is in vain. One that then reported was marked as silent again.
A hand-over took 54 s, and where all but one campus closed it did not end within a minute, so no put was taken at night. That is probably why one minute's notice had failed in the review. A member that has reported is now called.

## Learning the hours

The hourly averages know a closing only to the hour, in UTC, and nothing of weekdays. So a node also keeps when its last 32 absences of two hours or more began.
It hands over at a time at which it closed on two days of the last week, or on this day of the last two weeks, by its local clock.
In the test, with an early Friday, with weekends alone, and through a change to summer time, it was never caught with its votes after the second week, and was without them for under a fifth of its hours.

## Limits

- A lab hands over only to three that stay on. Where all close, though at different hours, none does: the last to close would be given every record of the network each evening.
- A new lab that is not told its hours closes twice with its votes.
- Labs that closed together count as down for 66 hours. Before, every weekend would have replaced all their copies (reckoned). If they were destroyed, the fourth copies come that much later.

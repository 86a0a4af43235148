# Call-ups were slow, and piled up (open in part)

**Who found it.** Fresh storms 90700175 and 91000238, both under a standing vouch, at 67d50a5c. All figures are simulated.

**404s came late.** An arc's members were asked one after another until a keeper took the task. A former keeper answers only once it has brought its records, after up to two of its rounds, so the times of a row of them added up.
They are now asked side by side. Beside twenty laptops with round trips of 200 ms, 404s are back after 52 s, where it took 110 to 184. `TestACallUpAsksARowOfFormerKeepersTogether`.

**Traffic did not die down.** We had blamed the trimming of surplus copies, which ran at the same time. But a count by kind showed call-ups, at up to 20 KB/s on one former keeper.
Each task of each neighbour waited for it by itself, two dozen at one lab. That passed the quota, and a refusal replaced the caller's ticket, so that it began again with the next round.
A keeper's tasks now share one request, and a refusal leaves the ticket good. `TestCallUpsDoNotPileUpAtASlowFormerKeeper` takes 1,500 B/s, and took 3,400 before.

**Cost.** Former keepers bring their records at the same time, so the keepers get them in a shorter while.

**Still open.** A former keeper brings one span after another, with a lookup for each. With round trips of 600 ms, 404s take over two minutes. `TestACallUpEndsInTimeThoughFormerKeepersAreFarAway` is marked.
Meanwhile every leader waits at the root, at about 200 B/s each, which was 6 KB/s there among thirty. To bring several spans at once was not tried, since that work does not wait for room.

**The leaders' searches waited for room.** Where former keepers have only some of the records, each leader must search what they bring. Among 30 labs and 20 former keepers that took 145 s to over five minutes.
[It no longer waits](../decisions/votes-before-the-ceiling.md), and takes 19 to 21 s on two seeds of four. On the other two it still took 80 s, with room or without, so we first took that for something else.
But a keeper had begun to bring its records unasked, just before the call-up. That search was not vital and waited for room, and its call stayed open for its full minute, so the bringer could not say that a call-up now waited.
A keeper now answers "still pulling" after five seconds, and the next call hastens the pull. It then takes 30 s at most on six seeds. `TestACallUpEndsInTimeThoughUpkeepHasNoRoom` fails without either change.

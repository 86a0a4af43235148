# A crowd of guests fed on itself (open)

**Who found it.** An independent test: 320 guests that came by TCP took six lab machines to 21 KB/s. In the simulator 70 took them to 5.9, and 320 to 71 for good. All figures below are simulated.

| Cause | Fix |
|---|---|
| A follower draws a new source at each poll, with a chance that grows with its pause. A guest then looked one up and polled it at once. So the longer the keepers' lines were, the more often it called. | It waits for its turn. |
| A helper without room drops a guest's request to be dialled, and the guest repeated that in every round. Guests also went on shuffling, checking fingers and asking the way. | A guest leaves those out with a member that has said that it is short, and repeats its test after half a minute. |
| A third member was asked to probe the address of a tunnel, which nothing can reach. | The helper answers at once. |
| A guest by TCP checked one of its few fingers every 1.3 s. | Every 5 s. |

Seventy guests now take 4.1 to 4.4 KB/s, on eight seeds.

**Cost.** Such a guest notices a dead finger later, unless a lookup does. A guest that has become reachable stays one for up to half a minute longer among members that are short of room.

**Still open.** 320 guests on six labs take 10.5 KB/s as they come, and 6.2 afterwards. Most of that is their asking for orders every five seconds, which a takedown's ten seconds need. Orders would have to be pushed to guests.

**Tests.** `TestUpkeepStaysUnderItsLimitAsSeventyGuestsComeByTCP` has lost its mark. `TestUpkeepStaysUnderItsLimitWithHundredsOfGuestsByTCP` is marked, with bounds that the first two fixes are needed for.

# A follower kept the first keepers of a mass start

**How it showed.** In `first-day` with 1,200 nodes a put was refused 10 s after the last start, on two seeds of three. About 20 s after the start a laptop was drafted among 160 labs, and for five seconds it led a third of the ring. All figures are simulated.

**A wrong guess.** It looked like an island of keepers, or like a follower that waited in a long line. A follower that asked its neighbours for a second opinion changed nothing. A dump of its state showed a poll every two seconds.

**The cause** was a circle. The laptop's list had the two keepers of the first second, and claimed to be whole.

1. One of them said that it no longer saw the laptop's place. That answer reset the count of refused taps.
2. A neighbour named a better keeper, which had no room for a tap at the lowest priority.
3. After a refusal the laptop drew another source from its own list.

So its pleas never rose. Meanwhile it gave a window of two keepers for every key that it owned. Laptops with no list at all were slow for a like reason: each refusal sent them back to a neighbour, and half of those knew nobody yet.

**The fix.** A node that has no list, or whose list has been disowned by one of its keepers, taps nobody and waits in no line. Only a list that covers it resets its refusals.

| Among 1,040 laptops, five seeds (three before) | Before | No taps | And no line |
|---|---|---|---|
| Without a list, 4.5 s after the last start | 119 to 145 | 31 to 62 | 7 to 16 |
| The same after 8.5 s | 6 to 10 | 10 to 26 | 0 to 1 |
| With a stale list by then | 1 or 2 | 0 | 0 |
| Seeds with a refused put | 2 of 3 | 0 of 5 | 0 of 5 |

A keeper's mean upkeep in that minute did not rise: 4,330 to 4,430 B/s before, and 4,060 to 4,310 without the taps.

**The tests** are in `internal/overlay/keepers/copier_test.go`.

## Long lines where keepers are few

`TestAFleetThatJoinsInAnyOrderSettlesInTimeOnEverySeed` then failed on one seed of 400, where a follower lacked a keeper for 15.2 s. Followers could stay with a source whose line was ten seconds long, to spare a handshake, and nobody in a line is told of a change.
Where the list is whole they now move on once the line is four seconds long. Fleets that were not right after nine seconds fell from 14 of 400 to none.

## Drafted laptops drafted more

In `drafted` with 600 nodes, three seeds of eight had partitions without a configuration after 10 s. The mistaken keepers had crowded the labs out of some lists: 27 places then hold six labs on average, and under three in one list of thirty.
The laptops with such lists drafted themselves just as the others resigned, and had no view for five seconds. A laptop now waits 30 s if its list is full and has a lab, since no put is waiting for it. The same three seeds then passed.
The test is `TestALaptopWaitsForDraftedOnesToResignBeforeItJoinsThem`.

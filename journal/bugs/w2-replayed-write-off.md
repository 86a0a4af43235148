# W2: an old write-off started a history afresh

Found by an independent review of 7103b56.

**How it showed.** A reimaged campus was up before the others. A laptop passed on the order of an earlier reimaging, and every blob got 404. With gaps it would have ended 404s for ever.

**Cause.** An order counted as fresh if it was under ten minutes old, or reached a node that had run for a minute. Neither says that it speaks of this loss.

**Fix.** No date can say that, so the order names runs. `write-off` calls the roll of the keepers, and if any lacks a history, or the date had to be put ahead, it signs their incarnations with the same date. A run that is named may start a history afresh,
within ten minutes by its own steady clock. To compare the date with the node's start is not enough, since a wrong clock would keep a true order from working.
But laptops that are drafted after the roll call must start one too. So a run also counts as named if it hears of the order within a minute of its date, and had started before.
A replay passes that only at a node whose clock is wrong by just the order's age, and it then costs a gap and no wrong answer.

**Cost.** One call to each keeper, and where a history is lacking one more order for each 200. A leader that starts after the order follows a neighbour that has started afresh on it
(`TestALeaderThatStartsAfterTheWriteOffStartsAfreshToo`). If all restart before any has acted, the command is needed again.

**Test.** `TestAReplayedWriteOffStartsNothingAfresh` in `internal/sim/storm`.

# Heirs handed off, and their leader did not ask

**How it showed.** Two fresh storms at 19b1b9c.

- Seed 3200333: 75 s after the calm, with every machine up, 576 partitions still refused puts.
- Seed 3200047: a campus restarted and two machines died, which a margin of 3 must bear. 2,768 partitions stayed in doubt, for the operator to end.

**Who found it.** Found by a sweep of fresh storms.

**Cause.** A leader doubles its pause after each call to a follower that still has something to do, up to a minute. An heir cannot hand off
until it has waited for its witnesses. That took six seconds, in which the pause stayed short. Since [the longer waits](w12-a-lone-witness.md)
it takes 14 or 40, and the pause had grown to 32 s by then. The heir handed off on its own disk, and told nobody.

In 3200333 the leader heard of it 30 s late. It then proposed a list that needed every heir, and had just put off one of them for another minute.
In 3200047 the machine was destroyed some seconds after its hand-off, before the next call. The old list, with a smaller margin, then waited for it for ever.

**Fix.** An heir that still owed a hand-off when it last spoke with a leader reports as soon as its wait ends, and the leader asks it afresh.
If that report is lost, the leader starts its pauses anew when it learns of the hand-off by itself. Both draw on the follower's quota of returns, so a liar gains nothing.
No rule of voting or retiring has changed.

Both seeds were replayed at 19b1b9c with the fix switched on 20 s into the calm, so that the storm stayed the same.
The report alone mends both; in 3200047 the drill then comes 1.3 s sooner, and draws another blow. The new start of the pauses alone mends 3200333.

**Cost.** After a restart, up to two more exchanges between an heir and each leader that waits for it (by reading). No message or format has changed.
A hand-off is still on one disk alone for a beat and a call.

**Tests.** `heir_stories_test.go` in `internal/sim/storm`. Without the fix its two stories failed on 10 and 9 seeds of 10, and with it on none.
No story loses the heir's report: only the replay shows that part.

# Third copies waited through repeated power cuts

`a-term-of-power-cuts` lost an acknowledged blob on real processes (01c1dadf, seed 5251, a busy machine).
Every 12 s one campus of three is off for 3 s, and one of its machines never returns.

## Cause

A silent lab counts towards the four copies for 12 hours, so nine blobs in ten soon have only three. That is by design, and is unchanged.
Such a blob can be lost if it stays at two copies for 24 s. The nodes' state at the real loss was not examined, and the simulator lost no blob, but it showed waits that long:

- **Traced.** A holder that knew of a death left the copy to the primary for 20 s. The primary, whose account was deep in debt, still had the dead machine in view.
  Then it lost power itself, and waited 10 s more after its start. Then the other holder lost power.
- **Read in the code.** After a start, repair skips a blob until each holder has been tried, and those heartbeats waited for room for up to 30 s.
  An absence was logged only at a missed heartbeat, so each run asked nearly all the dead again.

Nothing pointed to surplus deletion, which needs a crowded store, or to sifting.

## Fix (499a3dff)

1. A heartbeat on which a third copy hangs does not wait for room. Any other to a live partner waits 10 s at most.
2. A holder that has just restarted is not the primary of a blob at risk.
3. The others stand in 2 s after copies stop coming, plus the rest's time on a slow link.
4. An absence is logged after 10 s and 20 s.

The three stories in `third_copy_stories_test.go` fail without it. Simulated spells under three copies, with 400 blobs, 24 cuts and six seeds:

| | Spells | Median | Over 12 s | Over 24 s | Longest | Blobs down to one copy |
|---|---|---|---|---|---|---|
| Before | 4,269 | 6 s | 33 | 4 | 26 s | 6 |
| 1 and 2 | 3,746 | 6 s | 54 | 0 | 18 s | 0 |
| 1, 2 and 4 | 4,365 | 6 s | 31 | 0 | 19 s | 0 |
| All four | 3,733 | 6 s | 12 | 0 | 18 s | 0 |

Other changes landed between the rows, and cf50dd8 was not measured. With all four, the real case held once each on seeds 5251 to 5253 at a load of about 120. The last needed a vouch.

## Price, and what is left

- Part 3 takes the trial `busy-hosts` over a bound: the ring is late after a return. Keeping the full 20 s under lag or congestion seemed to mend that, but [did not](a-swamped-host-paid-for-old-hellos.md), and was undone.
- `roll-out` and the story of two crash loops failed too. The story already failed on three seeds of five.
- A starved view is still slow to tell of a death, which then shows only at the next heartbeat, 30 s later or more.
- [The margin was measured afterwards](../decisions/fourth-copies-while-labs-die.md). It was thin, so fourth copies no longer wait while labs are dying.

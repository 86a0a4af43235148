# Wipes, full stores and narrow uplinks, on real processes

These runs checked [a yes that lasts](../decisions/a-yes-that-lasts.md), [making way](../decisions/making-way.md) and [the judging of uplinks](../bugs/a-narrow-uplink-was-never-judged.md). All figures are measured, on three cores of a busy machine, by the author of the fixes.
[The diff](wipes-full-stores-and-uplinks.diff) has the new script, and the older ones that were ported.

| Script | Runs | Result |
|---|---|---|
| `a-yes-to-wipe-goes-stale` | Three modes on seeds 7101 to 7103 | No blob lost in any of the nine |
| `third-copies-go-before-fourth-ones` | The same seeds | Three copies of all after 15, 17 and 21 s. In the next 30 s, 0, 0 and 1 copies were delivered, and the busiest node took 1.1 KB/s |
| `narrow-uplink-hides-dead-copies` | Labs of 2, 3, 3; of 2, 2, 2; and of 2, 5 | Both labs reported `mtu` 52 s after another lab died, and every blob had three fetchable copies a second later. With v0.3.1 and the first fleet, none had reported it after 200 s |

Nineteen older cases about wipes, drains, full stores and repair were run once, five at a time beside the simulator, and seventeen passed.
`store-refuses-writes` and `records-name-only-the-dead` failed with "overloaded". Both passed when they were run once more, with the same seed, on cores that were less crowded.
The promises' scenario `full` kept P12, but broke P13 under the same crowding: one blob of 2,230 had five copies, before any fault. That is the known issue of fifth copies in an overload, as far as we can tell, and was not run again.
No store made way in that scenario, so the ported P12 has yet to judge a real deletion that leaves three.

Simulated, 100 fresh storms broke no promise.

## What is left

- Copies of refused puts take room that never yields, since no node can prove that they were not acknowledged.
- A drain displaces nothing, so on a full fleet it waits as before.
- `everything-at-once` asks about three machines or more with `--for-good`, which is now always refused. Only its questions without that flag still test those sets.

# An independent check of the rule for reboots

## Real processes

All figures are measured. Four to nine labs ran on loopback, on three shared cores, with their disks in memory, so no unsynced write was ever lost. Clients made some 25 calls a second, and more in the flood.
Every call was recorded, and the record was judged against the promises below. The operator said nothing untrue, so nothing was excused. The judge caught nine lies of nine in a forged record.

- A get has the right bytes, and an acknowledged blob never gets 404. A put names three holders. Every call is answered in 10 s.
- A confirmed name is never superseded, and a node never goes back to an older edition.
- A start is a restart just if both folders are as they were left. Restarts need no operator.
- Keepers that have all rebooted, and clones, take no put. Absent keys then get a 503 with the vouch's command, and names are not confirmed.
- Puts, 404s and confirmed names are back within 40 rounds of a vouch. After a write-off puts go on, and no 503 asks for another order.
- A blob with a copy left is served, and gets three copies again.

The fourteen parts were: three random mixes of faults; kills in a flood of puts; folders, journals and run folders put back; full and read-only run folders; a backup beside a note that cannot be erased;
clones from before and after a vouch; restores after a withdrawn standing vouch; a vouch and a write-off in either order; a write-off that has not spread; a restored authority; copies of the founder's folder; the upgrade from cf50dd8.

| Program | Seeds | Result |
|---|---|---|
| 600d999 | 1 | Twelve parts held. Two gave false 404s and stale confirmed names: [the note](../bugs/a-note-that-could-not-be-erased.md) and [the write-off](../bugs/a-vouch-overtook-a-write-off.md) |
| With both fixes | 2 and 4; two parts on 3; the mixes on 5 and 6 | All 36 held |

The flood was at first too weak to reach a compaction. On seed 3 it reached four. Not played were a prepared folder that starts after ten minutes, and repair behind full links.

## The tests that changed since cf50dd8

| Group | Verdict |
|---|---|
| Stories that play both ways, or that gained a vouch | They demand what the contract now says |
| Deleted tests of witnesses, standbys and old formats | Their code is gone, and the restores are played without witnesses |
| The model check, the planted bugs, the last blows, upkeep through power cuts | Stricter |
| The two dropped seeds, and the drain's one | Each has a story that does not hang on a seed |
| Tests of attacks, transport, lookups and calls | As strict |
| A body that its disk cuts short, and rogues behind a cut | They were known issues, and now test what holds within a stated limit |
| The judge's untrue vouch | **Too wide:** it also excused a true vouch at a node that lacked the write-off. Mended |
| The trials' bounds | **Weakened** by a quarter in `make test`. Seed 1 meets the bounds themselves, so they are back |
| A true write-off behind a cut | **Its test did not ask the side that answers wrongly.** One does now, as a known issue |

Three things left `make test` for `make soak`: the planted bugs, one ring behind busy uplinks, and a sweep of holders that were only heard of.

With the narrower judge, none of 300 storms broke a promise (simulated). The test of a power cut during the founding now also demands that no listing passes for a quorum's, which is as strict.

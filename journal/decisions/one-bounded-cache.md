# One bounded cache, on golang-lru

Six tables were bounded by hand. Five kept two generations of a map, and dropped the older when the newer was full: peers' processes, members' quotas, a home's halls, the addresses that callers dialled, and the outlines of bodies. `course/memo` forgot entries in the map's own order. A design review counted them. None had a known bug.

| Option | Verdict |
|---|---|
| `simplelru` in each place | It has no usable zero value and no weights. Three owners would have needed a constructor, and two a loop of their own. |
| `expirable.LRU` for `memo` | It starts a goroutine that never ends, which `synctest` refuses, and has no weights. |
| **`internal/lru`, a thin layer over `simplelru` (kept)** | It reads no clock, and only `Purge` follows a map's order. That is not exposed, so seeds still replay. |

Each limit is now what both generations held together, so nothing is forgotten sooner than before.

**Costs, reckoned and not measured.** An entry has 56 bytes of links and unused fields, and a second copy of its key. A home whose 32,768 halls are all in use takes about 4 MB more. A loop over more entries than `memo` holds now misses every time, where forgetting at random kept some. The code did not shrink: the layer is as long as what it replaced.

The library is under the Mozilla Public License 2.0, and is used unchanged.

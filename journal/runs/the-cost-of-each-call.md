# The cost of each call

Measured on eight pinned cores of an idle 32-core AMD EPYC VM, whose host has other tenants, by an independent check's program. Six keepers, loopback, ext4 without a journal. Every answer was compared with what was put.

## Halfway, at 8905e2db

In turn with SeaweedFS, three times each.

| | Driftwood | SeaweedFS |
|---|---|---|
| Gets of 1 KiB from other nodes, 32 clients, a second | 17,070, 15,670, 17,240 | 23,600, 13,990, 18,020 |
| Their p99, ms | 4.3, 4.8, 4.3 | 4.0, 6.8, 5.5 |
| Puts of 1 KiB a second | 1,567, 909, 1,009 | 2,627, 3,021, 2,036 |
| Puts of 2 MiB a second | 81, 124, 127 | |
| An idle laptop's CPU-ms; wake-ups, a second | 1.2, 1.3, 1.1; 13, 14, 14 | 0.6, 1.0, 1.0; 12, 13, 12 |
| A new node's first get of 2 MiB, ms | 116, 124, 124 | |

That first get was all transfer: the pace began at 100 Mbit/s.

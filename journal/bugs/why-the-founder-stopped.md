# Why the founder stopped

**How it showed.** On 60,000 real nodes, over half of the partitions never got a configuration. The founder had all but stopped sending by 110 s (measured, at cf50dd8). The trial `rush` did not show it.

**The reproduction** starts nodes as the lab does: 200 every 0.3 s, of which the first wave and every tenth are labs. After 12 s only the labs come, to save time. Simulated at cf50dd8, 1% loss, seed 1:

| Seconds | 5 | 15 | 30 | 45 | 75 |
|---|---|---|---|---|---|
| Keepers; laptops among them | 525; 125 | 3,095; 2,095 | 2,007; 7 | 3,000; 0 | 5,000; 0 |
| Partitions whose first keeper has no history | 91% | 66% | 59% | 55% | 54% |
| Partitions of which the founder is still the only member | 91% | 60% | 52.1% | 51.8% | 51.8% |
| The founder's upkeep for storage so far, MB | 0.06 | 1.1 | 2.2 | 2.4 | 2.5 |

The real run stayed at 55%. The first 15 waves alone, 3,000 nodes, leave 13% after 45 s and 11% after 90.

**The cause: its line of reports was blocked at the head.** A member picked the partition that had waited longest, and only then asked whether that report must wait for room under the ceiling. If so it sent nothing.
The founder's reports of its own configuration were exempt, and so kept its ceiling overdrawn. But it also owed ordinary reports, such as to tell a leader that a list is retired. Once one of those was the oldest, nothing left until the ceiling had room again.
At 45 s in the small fleet, the head of the founder's line was such a report, none was under way, and exempt ones were due behind it.

**That is not the only cause, so mending the line is no fix.**

- With a line that skips what must wait, 12.4% of the small fleet's partitions had no history after 35 s, in place of 14.3%. That was not traced. The likely reason is that each call from a leader doubles the founder's pause, up to a minute, and early leaders call about huge spans.
- With nine waves of laptops before the first labs (6,000 nodes), the founder finished its work, and 49% still had no history at 60 s, and 33% at 80 s. In the first seconds, leaders that knew a dozen keepers had made lists of twelve laptops for half of the ring.
  Only lists of under six were exempt from the ceiling, so all twelve waited for room.

The second needs no founder. It is what happens whenever the keepers multiply by over 24 before a list can change, as when a pilot of 30 labs is rolled out to 6,000.

**Wrong guesses.** I first suspected the quota on runs, and the founder's processor, since it scans all its runs for each report. The simulator charges nothing for that, and stalls all the same.
My first fleet started its laptops first, and I took its cause for the real one, until the lab's own order showed the other.

**Why `rush` missed it.** It starts 1,200 laptops at two instants and then only labs. It also adds up what leaders say of themselves, which counts a partition twice where views differ, and not at all where the first keeper does not yet know that it leads.

**The fix:** [a leader fetches its history](../decisions/fetching-a-history.md). `first-day` with 1,200 nodes leaves 6,862 partitions without a configuration at cf50dd8, and is `TestAFleetThatStartsWithinSecondsLeavesNoPartitionWithoutItsHistory`.

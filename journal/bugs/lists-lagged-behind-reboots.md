# Lists lagged behind reboots, and that cost a vouch

All figures are simulated, on three to five seeds. A reboot keeps a machine off for 3 s, which the times below include.

## Beside two crash loops

Sixteen labs on four campuses. Two are killed again and again, and the others reboot 10 s apart. The gap was always in the partitions that a looping machine led.

The first guess was that its deputy never stood in. That was only a part. A trace showed the deputy leading, and yet no change for 30 s at a time.
An heir reports to the first keeper of a list, who was in the loop. A reboot of 3 s does not show in the view. So the deputy kept the former run's report until it next asked, after a minute.

| Loops that are up for 0.3 or 1.5 s | Without votes at once | Seconds without, mean | Runs with a gap |
|---|---|---|---|
| Before | 6 to 7 | 25 to 33 | 10 of 10 |
| The deputy greets the leader while an heir waits, and stands in after 2 s, not 15 | 6 to 7 | 22 to 36 | 10 of 10 |
| A deputy asks again when any report shows a new run | 3 to 5 | 14 to 20 | 1 of 6 |
| Both | 2 to 3 | 12 to 16 | 0 of 6 |

## With no loops

Thirty labs that rebooted in pairs, 4 s apart, still left a gap. The heir waited up to 8 s for its leaders to call, who did not know of the reboot. The leaders then waited for their lists to be still.

| | Without votes at once | Seconds without, mean | Runs with a gap |
|---|---|---|---|
| Before | 10 to 12 | 14 to 15 | 3 of 3 |
| Leaders do not wait while a lab is an heir | 9 to 10 | 13 to 15 | 2 of 2 |
| The heir reports after 0.4 s | 6 to 8 | 11 to 12 | 2 of 3 |
| Both, but after 2 s | 6 to 7 | 9 to 10 | 1 of 3 |
| Both | 6 to 8 | 9 to 10 | 0 of 3 |

With both, one reboot among 16 takes 6 to 7 s where it took 12, and a campus of ten 5 to 6 s where it took 10.

The early report costs upkeep: in the trial `shocks`, keepers that restart with full stores took 6,189 B/s where they took 5,913.
The leaders' haste costs more. Among 15 labs whose campuses lose power in turn, the busiest took 4,386 to 5,726 B/s with it, and 4,031 to 4,879 without (16 seeds).
It gained nothing there, so only lists of 16 or more have it.

## The quick deputy on full links

At first one lost greeting was enough for the deputy to stand in. In the trial `busy-uplinks` the busiest node then took a median of 25.1 KB/s as a campus returned (7 seeds), where cf50dd8 took 19.9.
The guess was the leaders' haste, but without that it took 25.6, and without the early report 24.6. Without the quick deputy it took 19.4.
Now the leader must have restarted twice within 20 s. That takes 19.6 KB/s. Beside two crash loops, with all the changes, one or two labs are without votes at once, for 6 to 9 s each.

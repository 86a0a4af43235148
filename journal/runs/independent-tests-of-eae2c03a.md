# Three independent tests of eae2c03a, and their leads

They took the core, the clients and the operator's tools, on real processes, for about an hour each. Their 28 finds are in [bugs](../bugs/README.md).

| Check | Result |
|---|---|
| About 400,000 recorded calls, and 84 runs of random faults | No wrong bytes, stale confirmed name or unexcused false 404. 101 promises held in the part checked, 12 were broken, and 33 were not checked. |
| About 27,000 verdicts of the operator's tools against the disks, in seven runs, one of 200 nodes | None was untrue. False alarms of `health` were not judged. |
| The nine fatal yeses of `ok-to-stop` | They fit a judge that looked too early: 71 yeses seemed fatal by the disks before the call, and none by the disks after it. |
| 160 forms of the config, credential, token, ignore file and list of takedowns | None was misread in silence. An empty or UTF-32 credential is blamed on the version, and a token in UTF-16 on the terminal. |
| Upgrades from 83ccac27, and restores of disks and of the authority | They held in six runs. |
| The forgetting of records, on a build with 20 s for the day | Nothing was wrong. By reading, a lab that stops nightly never forgets. |

## Seen by later tests of the fixes, and not traced

- Two withdrawn courses opened by name on a cut-off campus, just after their follower had restarted. A second run gave none of twelve.
- An assistant who signed last gets 503 by the short name while a quorum is silent, and succeeds by the full one.
- With `renameat2` refused, 2 of 20 killed fetches left a partial file that the next one kept.
- Under a standing vouch, `/readyz?voting` lagged the 404s by 9 to 22 s.
- Guests whose only lab is slow each cross the uplink alone.

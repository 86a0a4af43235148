# Copies behind a campus's narrow uplink counted as live

**Found by** reading, in a review of [the check on a lab's own link](a-lab-that-drops-large-packets.md).

**How it showed.** A campus of two labs had an uplink that dropped large packets. No other campus could fetch from them, yet `health` counted their copies, and repair replaced none.

**Cause.** A lab's last strike had to come from its own campus. The other lab answered, and that cleared the count. The rule was there so that the two ends of a narrow path would not both retire.

**Fix.** A lab sounds other campuses first, a different one each time. After three strikes it sounds its own. If that answers, the fault lies between the campuses, and it asks the last that struck to send a full datagram to a third campus.
If that passes, the uplink is at fault, and the lab retires as for its own link. Where one other campus has most of the keepers, no witness is needed, so this also works between two campuses.

**Rivals** (reasoned, not built).

| Option | Why not |
|---|---|
| Retire once other campuses have struck four times | If a VPN narrows every uplink, every lab retires. With two narrow campuses, the sound third does too |
| Each holder sounds each partner, and keeps its own count | Sixty times the upkeep, and `health`, `ok-to-stop` and puts would each need the same verdict anew |
| The witness answers from its last routine sounding | That is up to five minutes old, so a fault of all uplinks would retire most labs at its onset |

**What it leaves.** A campus with more keepers than the rest reports `mtu` and goes on, since it has the quorums, and could not hand them over. So does one without which under three keepers would be left.
Between two equal campuses, or where all uplinks are narrow, nobody can be blamed, and nothing is reported. In all these the copies count, and each can be fetched on its own side.

**Cost.** None while all is well, except that the routine greeting now crosses the uplink. A narrow lab sends two full greetings a minute, where it sent one. As before, its copies count for up to five minutes, or about one after another holder's death.

**Tests** (simulated). `TestCopiesBehindAnUplinkThatDropsLargePacketsAreReplaced` fails without the fix in each of its four fleets. `TestNoCampusRetiresUnlessTheOthersCanGoOnWithoutIt` has the three that must go on.

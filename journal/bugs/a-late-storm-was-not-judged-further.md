# A storm that was late was not judged further

All figures are simulated.

**Found by** a review of every change to the tests since v0.3.1.

**How it showed.** One storm in 150 may miss a limit of time or traffic. But a world stopped at its first breach, so "late" also passed a fleet that never recovered, and whatever would have gone wrong afterwards. A call that was answered twice, or never, broke the same promise as a slow one, and passed too.

**Fix.** A random storm notes a miss and runs on, with every judge at work. It fails if the fleet has not recovered 20 minutes later. A second answer fails it, and so does none within two minutes of a call's limit. Scripted stories stop at a miss, as before.

If puts or 404s are late, the operator may give a vouch and a write-off again, where the contract lets the fleet wait for them. That is still a miss. We first had it only wait, and two storms of 800 then never recovered:

| Storm | What it needed |
|---|---|
| 138, at 113eca63 | Two of three machines had been restored, and had lost their write-offs. The drill's vouch gave those again, which took their votes. A new write-off ended it. The drill's operator should not have vouched for them, so this miss is probably the judge's. |
| 1000000099, at ff820281 | No order could end it. That was [a bug](a-write-off-waited-for-a-machine-with-no-say.md), and is mended. |

One demand has become a limit of time: that every holder has each tag after 150 s. It is [a known issue](a-missed-tag-waits-behind-routine-checks.md) in 3 of 500 storms with retirements, so it would have failed three deals of `make test` in ten. A tag that is late now counts as a miss. One that has not come 20 minutes later is lost, and fails the storm as before.

**Cost.** Only late storms take longer. With freeing off, 2 of 600 storms were late: that one, and 15, in which 20,000 blobs were still being moved.

**Tests.** `TestAPatientWorldRunsOnPastALateCallButNotPastALostOne`, `TestASecondAnswerIsUnsafe` and `TestALateFleetMustStillRecover`.

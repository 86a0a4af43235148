# An independent check of the last changes

At cb52841f. It found no loss, wrong bytes, false 404 or leak. It ran no load and no simulation.

## Fault tests and fixes (by reading)

| Commit | Its tests | Its change to the product |
|---|---|---|
| 2d2efdd1 | `TestRepairKeepsUpInAnOverload` is **less strict**: eleven minutes for one, 8 seeds for 16, and no `WatchRepair`. The old one was expected to fail, and no deadline is promised on starved machines. The new one adds order, shares and five deaths. The test of a link's shares lost its case with two clients, and its floors fell from 0.30 and 0.55 to 0.20 and 0.32. | No hazard seen in the parts that were read. |
| 9e7fc4dd | **Repair's least share fell from 25% to 22%,** after 2c17ddcf had changed the product. No reason was recorded. | |
| 87dde882 | The judge excuses less. | Safe. A write-off that was signed stands though its command failed. |
| 62890def | Stricter. | No way to a false 404 was seen. A forged gap is believed in one more case, which costs 503s. |
| 4a1a268a | They demand what the contract says, and now that the bare title opens nothing. | Safe, also on real processes. |
| a8926124 | Unchanged. Only `make soak` plays the seeds that failed. | Safe: a follower that is passed over gives no vote. |
| e2bfb088 | As strict. | |
| 0503c740 | One is added. | Safe. |

## As a user (measured, five nodes on loopback)

- **`follow`** mended ten rotten parts and a deleted one, took an update, and opened by name with every other node dead and its cache gone. Rot with no network gave 503.
  Files that were taken down got 410, also offline and after an order that came while the node was off.
- **`--public`** refused all 456 requests with other methods than reads, though they had the token. The node's own calls, `/v1/follows` among them, got 404.
- **`/s3/`** listed, paged and served ranges rightly, and refused a range across editions.
- **The guides for students and lecturers** worked. The service, the page in a browser, mpv and Git LFS were not tried.

## Open

- **In a gap, a follower's name stays at its whole edition until the next is whole,** though all keepers are in reach. It says unconfirmed, but the contract asks for the newest in reach,
  and the guide promises the new one wherever a quorum is. Seen 4 times of 4, for about a second with a tiny update.
- After every lab had rebooted, `publish` printed nothing in the 40 s that it was given, with its output in a pipe. It did not mention the vouch.

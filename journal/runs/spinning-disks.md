# Six full keepers on spinning disks

These are real processes on the rig of [the disk's queue](../decisions/a-disk-is-a-resource.md), on four cores of a machine that other work shared.

| | First get after a cold start | p99 at 10 gets a second a keeper |
|---|---|---|
| 51aabf68 | 128 and 139 s | All refused |
| With the queue and the quick start | 11.7 and 12.0 s | 155 and 248 ms |

# Many puts at once over a slow uplink are all refused (open)

**How it shows.** Eight puts of 2 MiB at once, at `--upload-limit 250KB`, all get 503 after sending 24 MB, so `git lfs push` does not end. One at a time they succeed. Found by an independent check; 7103b56 does the same.

**Cause.** Not traced. The puts share the uplink, so each transfer seems too slow, and is begun again elsewhere. No fix has been tried.

**Test.** `TestEightPutsAtOnceAreTakenOverASlowUplink`, which is marked as expected to fail.

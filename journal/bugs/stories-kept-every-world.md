# The stories kept every world until all had ended (fixed)

**How it showed.** `go test ./internal/sim/storm` climbed to its limit of 12 GB, and then spent most of its time collecting garbage. With a process for each test it stayed under 1 GB.

**Cause.** Each story's cleanup referred to its world. Package `testing` keeps a cleanup reachable after it has run, and keeps every parallel test until the last has ended.

**Fix.** The cleanup drops the world. Seventy small stories then peaked at 245 MB, where they had taken 2,232 (measured, one run each). The whole package was not measured again, and no test guards this.

# The boot of 60,000 real nodes

**The question.** Twice, over half of the partitions of 60,000 real nodes never got a history. Leaders now [fetch it](../decisions/fetching-a-history.md), which works in the simulator and on [6,000 real nodes](homes-on-6000.md).
But 6,000 always booted, and the simulator charges nothing for processors. Does the full fleet take puts 30 s after its last start, and give 404s? Only the first four minutes are played.

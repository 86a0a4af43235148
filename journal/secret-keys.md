# Keeping keys off the wire

**Problem.** A hello carried its first message in the clear, and nearly every holder is a stranger. An independent check read the key of a get off its first datagram.

**Choice.** Only gossip rides in a hello. Whatever may hold a key waits for the welcome, which also proves the asker's address before a ticket is sent there.
Simulated with 2,000 nodes, a cold get of 2 MB went from 234 to 247 ms at the median, and from 385 to 407 ms at the 99th percentile.

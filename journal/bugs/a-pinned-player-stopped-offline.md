# A pinned player stopped offline after an update

**How it showed.** A player was pinned to edition 1, the node updated to edition 2, and the laptop went offline. Each seek got 503, though the lecture was whole on the disk. Found by an independent test of the clients.

**Cause.** Only the newest kept edition was known by its ID.

**Fix.** A followed course keeps the signed records of the last eight that were whole before it. Its list of earlier editions would not do: that has no record's key, so a takedown of one could not be obeyed.

**Cost.** A few kilobytes of state. An assistant's earlier edition, and one that was never whole here, still need the network.

**Test.** `TestAPlayerThatIsPinnedToTheEditionBeforeGoesOnOffline` in `internal/gateway/follows`.

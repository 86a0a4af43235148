# Drained labs were missed, and labs that died in a drain were not

**A drained lab was awaited for ever.** An independent test of the operator's tools retired one lab of 60. Then 11 of 80 lost blobs were called "out of reach", though no lab was down (measured).
The lab had told only its eight successors that it was empty, but 52 keepers missed it, and some audits met none of the eight.
The first two now answer with their views, and the lab tells all of those before its drain ends. Whoever was off hears it from its neighbours. The case then calls 80 of 80 lost. It costs a drain some 45 small calls.
`TestADrainedLabIsAwaitedByNoKeeperOfALargeFleet` shows it.

**A laptop listed a drained lab as missing,** on 6 runs of 120 (simulated). Its source had heard the lab resign, but then copied another keeper's older list, and took that for the lab's return. We first blamed fingerprints, and then reordered messages.
A keeper now goes only by the lab's own word. `TestALaptopListsNoDrainedMachineAsMissing` passes on 200 runs of 200. A laptop still has only its source's word.

**`write-off` without ids omitted a lab that had died in its drain,** while `health` called it down until it was written off. So it did with one that had died before the node's last start.
`status` can only say what the node has seen, and a lab that drains looks the same alive or dead. So the command's roll call now also has the node ask the keepers in its view whom they miss, and call those, as `health` does.
`TestAWriteOffNamesALabThatDiedInItsDrain` shows it on real processes.

**A drained lab came back as down** once its eight successors had been retired too, as the same test found. That had the first cause, and its case passes.

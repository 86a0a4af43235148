# A laptop that waited for labs did not say that it votes

**How it showed.** In one storm of 300, a rebooted laptop had handed off all its lists, and still was not `Voting` after 75 s. An operator who reboots machines in turn by `/readyz?voting` would have waited for it in vain.

**Cause.** It had seen enough lab machines, and then too few. It waits long before it lets itself be drafted, and meanwhile was neither idle nor a keeper.

**Fix.** Such a node is spare, and needs no votes.

**Test.** `TestALaptopIsSpareWhileItWaitsForLabsToReturn`.

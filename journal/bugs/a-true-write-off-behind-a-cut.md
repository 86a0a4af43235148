# A true write-off behind a cut can give a false 404 (open)

**How it shows** (simulated). Of three keepers, one process is stopped. Six labs join and take over, and the other two first keepers are destroyed.
The stopped one comes back behind a cut, with two newcomers. The operator writes off the two that really are dead. That side then takes puts, and the six say 404 for them until the cut heals.
It was found by reading the contract's list of excuses. No random storm has come to it.

**Why no rule avoids it.** The near side sees just what it would if two of three keepers had died and nobody had ever joined, and must then take puts.
The far side has all its keepers, and must say 404. No message passes between them. A write-off thus says more than that machines are gone: it says that they left no successors out of reach.

**What is done.** The contract does not excuse it, so the judge condemns it. The command lists the machines that may store and did not answer, and the manual says where to give the order.
To refuse the order while any such machine is silent would also refuse it after every true loss of a laptop that once stored.

**Why neither side was made to refuse.** The consortium's case `write-off-denies-later-keepers` plays the near side exactly, with the successors switched off, and demands that the order and a put succeed.
The far side could withhold 404s while any member of a retired list has not handed off, but then one dead machine would end them, and five keepers must bear two.
So the contract must give up one of three things: that case, those 404s, or its wording "of keepers that still run", which could read "or whose successors do". That choice is its owner's.

**Test.** `TestAWriteOffOfDeadKeepersWhoseSuccessorsAreCutOffLosesNothing` shows what holds.

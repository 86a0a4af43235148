# A storm counted the room of laptops that are no keepers

**How it showed** (simulated). Two unrelated changes each dealt storm 212 anew, and it broke "puts and 404s work again". Eleven of its thirteen labs were full, and every put was refused.

**Cause.** The fault is the storm's. Puts are promised where three *keepers* have room (T5), and laptops are keepers only while labs are scarce. The calm added machines until any three had room, and counted laptops beside thirteen labs.

**Fix.** It counts a laptop only if the labs that really run are scarce. The verdict, its deadline and the seeds are the same, and a laptop that should be drafted and is not still fails the storm.
An independent check agreed that the storm was wrong. It found that the first mend called the nodes' own rule of scarcity, so that a bug there would excuse itself. The storm now has its own figures.

# Others' queues brought a keeper's pace down to nothing

**How it showed.** On real processes, eight labs with downlinks of 2 MB/s took three publishers' puts. Ninety seconds after two crashes, 5 blobs still had two copies, and two more crashes lost 3. A second run lost 1.
The fault was on main from c060c619 to 30eac339.

**Cause.** To find a link that has become slow sooner, a blob at risk that met a queue had the gauge drain without end, and lower its peak whenever under 70% of that arrived.
But here each reader had a queue of its own, so all of a source's readers agreed. The pace stayed below the peak, which then could only fall: to 245 datagrams a second, of 1,630.
Asks waited at the sources for longer than the field `held` can say, which looked like more queue.

**Fix.** Draining ends after a second again, and a queue alone lowers the peak only if under a third arrives. A full `held` gives no round trip. The same run then had all third copies after 30 s.

**Test.** `TestKeepersWhoseDownlinksAreAllFullRepairEachOther`. The older tests had one slow node, and missed it.

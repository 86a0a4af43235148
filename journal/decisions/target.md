# The job and the target

Fixed before any code was written. Every figure in this file is a model's, or another system's.

**The job.** A student asks their own machine for a blob by its hash, and gets all of its verified bytes, while 4% of the
fleet vanishes every minute.

**The numbers.** First, the wait of the slowest 1% of those gets. A miss counts as infinite, and first reads are reported apart,
so that caches cannot flatter. Second, acknowledged blobs lost (none), with the repair traffic that this costs.

**The size.** 60,000 nodes on 40 campuses, 200 million blobs of 2 MB on average, 30,000 gets a second with skewed popularity,
and under 5 KB/s of maintenance a node, also at 600,000. The promise is 99% within 2 s. We aim for 99.9%: a lecture is about
75 gets, so 1% of misses would touch half of all viewings.

**What it assumes.** Round trips of 10 to 60 ms, laptops at 100 Mbit/s, and blobs that the link can carry in the time. For the full
400 TB, 5 to 10% of the fleet must be lab machines with 1 TB each ([capacity](../../docs/capacity.md)).

**Others.** IPFS took a median 2.9 s for 0.5 MB in its 2022 study; a tuned BitTorrent DHT looks up in 100 to 200 ms; Kraken,
inside data centres, serves a crowd in 1.8 times the line-rate time at p99. We found none that keeps the only copies on such a
fleet and promises a tail latency.

## Wrong guesses, before the first line

- *A p99 of 500 ms.* Impossible for mixed sizes: a queue model gave 720 ms with a free lookup and a warm connection. The aim
  became a ratio to the wire's own time.
- *The lookup is the hard part.* Its modelled p99 was 142 ms, while 2 MB over one Cubic flow at 1% loss took a median 5.4 s.
- *Each keeper can tell by itself when it is safe to say "not found".* It cannot: see [not-found.md](not-found.md).

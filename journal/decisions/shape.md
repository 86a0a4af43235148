# Reading it as a newcomer

Somebody who had written none of it read the whole node, skimmed the simulators and the lab, and followed a get, a put and a gossip round.
Each runs one way ([architecture.md](../../docs/architecture.md) has the files), and no two top-level packages import each other in a circle. So little was moved.

## Changed

| Found | Done |
|---|---|
| `core` sounded like the heart of the program, and was a multiplexer of 100 lines. | It is `mux`. |
| Two things were called a shelf, one in the node and one in the gateways. | The second is `files.Courses`. |
| Gateways were added by functions named in three ways, from two files, and one handler lived in `cmd`. | Each has a `Register`, and one function calls them all. |
| The node's own `--json` line was a type of the test harness. | It is `client.Listening`. |
| The overlay and placement each had their own search for the keepers from a position, and had to agree. | `peer.Keepers.From`. A storm's output was the same before and after. |
| The purity test listed what was forbidden. It let through `net/http/httputil`, any third party's package, a renamed import, and `time.Now` passed as a value. | It lists what is allowed, and notices a protocol outside the pure packages. It had missed nothing that was there. |
| Nothing held the lab to its independence, or the documents to the code. | `internal/rules` checks imports, links, and the tests that are cited. |
| `deadcode` and a search for exported names found three that only tests used, or nobody. | Removed. |

A search for runs of six like lines gave 58 pairs. Nearly all are import blocks or the openings of constants and flags; the rest are rows of tests,
cases of one switch, and two commands that give an order. None was logic to share. The one real double, above, was found by reading.

## Left as it is

- **`node` imports `gateway/api`**, for the interface that it fulfils. A third package for one interface and two structs would only hide that.
- **The node and the simulator each wire the layers together**, in about twenty lines. The simulator wraps every sender to make liars, and has no `orders`.
- **`replica` is the largest package.** Get, put, poll and clerk all read one node's names and ledgers, and parting them would export most of that.
- **Four token buckets** (`peer.Allowance`, gossip's budget, lookups' retries, the pacer). They differ in what debt means, and each was tuned by measurement.
- **Words with two meanings**, such as *name* and *window*. They are in the protocol's documents and the metrics too, so the architecture lists them.
- **Map order** in the pure packages is not checked by reading the source. Only the simulators' tests that a seed replays would catch it.

## A second reading

Another reader went through storage and all that had lately changed in the node, looking for wrong answers. That gave two [bugs](../bugs/bugs.md) that no storm had reached, both in the write-off:
one needs a forger, and the other more generations than a storm has. The same reader then read the simulators, the lab and their commands in full, but not their tests.

| Found | Done |
|---|---|
| `scenario.Trial` had nothing to do with package `trial`. | It is `scenario.Rig`. |
| The lab's `folder` folded a record, and was no folder. `members` returned addresses to join. | `folding`, `joinAddrs`. |
| Three copies of "the members that are keepers", and six of a timer that stops a stream of calls. | `World.Keepers`, `fleet.repeat`. |
| A trial printed its excuses in map order. | Sorted. |
| The documents put trials under every verdict of a storm, though they judge neither lateness nor neglect, and named only half of the simulators' packages. | Corrected. |

Thirty storms, and a small run of every trial and of four scenarios, printed the same before and after. A search for names that are used only once found no dead code.
We left the ring's simulator and the whole node's with a network each: one is shared out among threads, and the other lets any fault reach into any node at any instant.

## A third reading

A last reader followed the three ways again, from the command line to the socket, and held `storage.md` and `protocol.md` against the code's constants.
Nothing had to move. The documents had dropped a few conditions (a roster is also renewed for any drift; a transfer also fails if it only drips), and
*strain* and *crowded* had each gained a second meaning. `deadcode` found only helpers of tests. A put's order carries a size that no holder reads; it stays, since it is on the wire.

The socket had one [bug](../bugs/bugs.md). It remembered a refusal of segmentation offload for good, though the kernel gives the same error for a bad port or route.
We could have told the causes apart, by whether the datagrams then leave one by one, or forgotten the refusal after a while. It now remembers nothing,
which costs a machine without offload one failed call for each batch of up to 54 datagrams. We did not measure that.

## Two tests that failed on a swamped machine

Both were waiting for the disk, on which a sync took seconds.

**The race for a token was a bug of the system.** Both ends hung up after 10 s, on calls that had already spent a use: three of five joined, and the token was gone.
Now only the way to the authority has that limit, its answer has five minutes, and a server that is stopped finishes what it has begun. The test is unchanged.
An answer that the network loses still wastes a use. Curing that needs the authority to know a repeat by its key, which we did not build.

**The lab's own test was at fault.** Its script crashes a node at 7 s, and the lab syncs each credential before it starts that node. None ran yet, and the checker rightly said so.
Longer phases would only move the limit, and retrying would hide a real failure. So the test's clock now takes each step of 100 ms only once the machine has synced a
file and run a process. Script and verdicts are the same. With every sync delayed by 2 s, the old test failed as it had, and the new one passed, in 399 s.

## Two tests that had been loosened

- **The founder is back in the courses' churn,** and is now always the first to die. That failed four runs of four under the race detector, where [the final check](../runs/final-check.md)
  had guessed that it would pass. Once puts waited for the founder's relief, it passed three of three.
- **The small edit may cost 3,555,000 bytes,** and not 6.4 MB. The first version's 3.4 MB is out of reach: the edit lies in two parts of 3,547,745 bytes together, and the manifest
  has 4,847. Another offset would fit under it, but that would be choosing the data to suit. One more part, of any size that a part can have, now fails the test.

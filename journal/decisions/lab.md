# An independent check: the lab

The simulator runs the node's own code under its authors' assumptions. The lab is the other kind of
evidence: real processes, seen only through the command and HTTP, judged by a checker that was written
from the documents without reading the node. [docs/lab.md](../../docs/testing.md#the-lab) says how to use it.

Every run below was on one 32-core machine that was shared and mostly over 80% busy, over loopback. The
verdicts mean something; the waits mean little.

## Decisions

**Hosts share a seed and a clock, and nothing else.** A coordinator would be cut off by the very faults
under test, and would be a remote shell on every machine. So a blob is a number, its bytes are a key
stream, and puts are evenly spaced, which lets any host work out which blobs are due by now. The price is
that a client cannot know whether its blob was acknowledged. It asks anyway, and the checker decides
afterwards. That turned out to be a gain: 5% of the gets race the latest puts from other hosts.

**Fold what no other host can contradict.** The full-size run makes about 27 million gets. Kept one by one
they would not fit the 64 MiB that we can gather, at any 3 bytes each. The options were to sample (which can
miss the one false 404), to judge on each host (which does not know the others' acknowledgements), or to
count only what is sound whatever else happened: the right bytes in time, and 404 for a key that nobody
puts. We count those and keep the rest. A synthetic record of 250 hosts, with 2.07 million blobs and 10%
misses in two phases, came to 24.9 MB and was judged in 25 s. Every test of the checker runs on both the
record and its digest, and must give the same verdict.

**A killed node is frozen first.** Without root there is no firewall, and a dead process's port answers with
ICMP. The first version killed the process and took over its UDP port. That leaves a gap, and would have let
TCP connections reset, when bodies still used them. Freezing is silent and less code.

**A power cut needs no mark.** The lab dies with its nodes, so the record's last entry dates the cut, and
the checker counts the blobs whose three holders all lost power within 2 s of the acknowledgement. A run in
which that is zero has not tested the sync.

**No credit for what was not measured.** The first run was against a node whose overlay was not yet written.
No request was sent, and so no answer was wrong. It failed only because a limit with nothing to count, and a
fault with no victim, are failures.

## What it found

No run gave wrong bytes, a false 404, or an acknowledgement short of three copies. Every failure was of liveness.

| Run | At | Result |
|---|---|---|
| `faults` | d324197 | After a 5 s restart of everybody, 45% of puts were still refused 60 to 100 s later. The keys were two arcs, whose clerks' meters read 88 and 31 KB/s. |
| `half` | d324197 | 93.3% of puts in the second minute. Again whole arcs. |
| `faults` | b939595 | Puts recovered; 85 of 86 absent keys got 404, just under the limit. |
| `half` | b939595 | Passed, with 99.67%. One narrow range refused puts for 95 s. |
| `half` | eab5184 | Passed: all 2,400 puts after the loss were taken. |
| `faults` | eab5184 | Passed: all 3,549 puts were taken, and every blob was read back. |
| `machines`, 12 hosts on loopback | b939595 | All 10,171 blobs read back after three mass kills and the loss of two hosts. Only 60% of absent keys got 404 afterwards. |
| `afternoon`, 90 nodes on 3 hosts | 26a9502 | Passed. |

- **`machines` asks for more than is promised, unless the operator acts.** Losing a sixth of the keepers at
  once leaves doubt until they are written off, as the design says. The limit stays, and the procedure
  gains the signed write-off.
- **Half the fleet takes blobs with it.** Three runs of `half` lost 17, 218 and 0 of about 1,900 blobs, each
  with all its named holders. The share swings, presumably because ids are new in each run, and 40 keepers make few
  distinct sets of holders.
- **Overload outlasts its cause.** Four runs fell to no puts at all while the machine was swamped, and stayed
  there. We first blamed the other work on it. Then we starved a fleet on purpose (eab5184): 100 nodes at
  100 gets and 10 puts a second, a load that takes about 2.2 cores, were pinned to one core for 55 s and
  then given four. They used 3.2 and had not recovered 90 s later: no put and 1% of lookups worked, answers
  took over 11 s, and maintenance had gone from 1.6 to 13.9 KB/s a node. There was no control run on four
  cores from the start.

## What failed

`churn` did not finish. Its 2,000 processes formed one ring 1.3 rounds after the last had started, and took
all of 3,492 puts. But a node has 7 to 9 threads, and more when its disk stalls, and the lab has one for each node.
Beside other runs that used up the kernel's 32,768 thread ids just as the churn began, and we stopped it.
The runs that shared those minutes are void. Give it a machine of its own.

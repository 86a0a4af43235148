# Homes and the one account, on 6,000 real nodes

**The question.** The campus's homes, the roster and the account for upkeep have run on 120 real nodes, and on thousands only in the simulator.
One machine of 32 cores cannot carry 6,000 under load, and has no delay between its campuses. Do they boot and keep the promises there, and what does a get now cost a host?
The answer sizes the run of 60,000, and should be known before that run's boot is tried.

**The run** (measured, once, at 5e61a2c7). `consortium-60000 --nodes 6000` on 20 VMs of eight cores, in five sites 10 to 60 ms apart, with 0.1% loss and 1,500-byte packets. It cost 51 core-hours.
Traffic between VMs crosses tunnels that use their cores, and the VMs differ: in the calm they were 7 to 73% busy with the same work.

No answer was wrong or late, and all 113,814 blobs that were due were read back. Every limit on gets, puts and the ring held. **The run failed on upkeep in 8 of 12 phases, and on datagrams in 4.**

| Phase | Gets in 2 s, of those in reach | First reads, p50 / p99 ms | Puts taken | Worst minute, B/s | The same at cf50dd8 | Datagrams over the calm's |
|---|---|---|---|---|---|---|
| Boot | | | | **22,599** | | |
| Fill | | | 100% | **6,783** | | |
| Churn | 100.000% | 4 / 115 | 100% | 4,529 | 7,570 | 1.6 |
| Calm | 100.000% | 4 / 115 | 100% | 3,365 | 7,618 | 1.1 |
| A crowd | 100.000% | 4 / 88 | 100% | 3,311 | 8,248 | 1.1 |
| A campus is lost | 99.997% | 3 / 250 | 100% | **5,734** | 9,899 | 2.0 |
| It reboots | 99.917% | 4 / 229 | 99.7% | **16,651** | 17,962 | **2.4** |
| A split | 99.49% | 4 / miss | 97.0% | **22,357** | 18,545 | **6.0** |
| Healed | 100.000% | 4 / 88 | 99.9% | **15,985** | 12,870 | **2.2** |
| Every lab restarts | 99.70% | 7 / miss | 94.7% | **13,052** | 28,239 | **4.6** |
| The next 70 s | 100.000% | 4 / 125 | 100% | **12,642** | 28,666 | 1.7 |

![The run over time](homes-on-6000.svg)

**What flatters it.** cf50dd8's first reads took 63 / 229 ms, but its run had no classes: here 70% of the reads are of a blob that 24 others on the campus open too. Eight or so campuses share a site, and have no delay between them.
A host whose whole campus is down sends no load, so that phase has a fifth fewer gets.

**What it showed.**

- The hosts were 27 to 30% busy under load, where cf50dd8's were 40%.
- The account is not hard. A typical lab spends a whole minute's allowance in the split's first 20 s. A handful took 250 to 710 KB in one reading of 10 s, which a rehearsal of 500 simulated nodes does not show. In the split and its heal the worst node was **worse than at cf50dd8**.
- Twenty sampled labs, half of them `--join` addresses, averaged 1,850 B/s in the calm that follows the churn, of which storage had 855.
- Every 503 as the campus came back was at one of its own nodes, within 5 s of its start.
- A digest drops the words of a 503, so their causes could only be inferred. It now keeps them.

# One way to the disk

**The problem.** Four paths went round the watchdog, and each could hang a call or the process: [a peek](../bugs/a-peek-slept-in-a-raw-call.md), [followed files](../bugs/a-hung-disk-held-a-followed-file.md), [the memory of names](../bugs/a-frozen-disk-shut-every-name.md) and [the log](../bugs/a-log-file-stopped-a-lab.md).

**Options.**

1. A deadline on every operation. No caller could then forget one. But a rename that is given up still happens, later, and the store and the journal rely on the order of their steps. It also costs a goroutine for each step. Not built.
2. A deadline on each piece of work, which goes on in order when its caller has left. Chosen. The node hands out only its watchdog. Callers use `Await` for reads, `Save` for whole files, and `SmallFiles` or `Scratch` in the gateways. `internal/rules` refuses a direct call.

**Waiting once.** A get by name needs several files in turn, and three seconds for each is over the call's ten. So a file with an overdue operation is refused at once, and a disk that has done no work for three seconds is given 300 ms for the next read.
Refusing every read after the first hang is simpler, but one bad sector would then hide a whole disk's last copies.

**What it costs.** Warm gets on ext4, by 16 clients on four shared cores of a busy machine. Each figure is the median of 31 bursts that alternated with ff820281's (measured).

| Get | Gets a second, against ff820281 | The labs' processor time for one |
|---|---|---|
| 1 KiB, from the node's own store | 1.01 | 1.04 |
| 1 KiB, from another node | 0.94 | 1.05 |
| 2 MiB, from the node's own store | 1.00 | 1.01 |
| 2 MiB, from another node | 0.98 | 1.10 |

On tmpfs, which needs no look before the read, the rates were 0.99, 1.03, 0.99 and 0.98. With raw calls for large files too, a lab's time for the last row was 0.97 there in place of 1.06, so that is the price of a read that cannot stop the collector.

**A wrong guess.** Ordinary system calls were taken to be free for small bodies too. They wake the runtime's monitor, and a lab's time for a get of 1 KiB rose from 57 to 77 µs (medians of three runs). Those that are read under the node's lock are raw again.

**Still round the watchdog.** A node that starts on a frozen disk waits for it. So do the page's calls that read a lecturer's own folders, and a new login, which reads the credential.

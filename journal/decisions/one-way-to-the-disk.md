# One way to the disk

**The problem.** Four paths went round the watchdog, and each could hang a call or the process: [a peek](../bugs/a-peek-slept-in-a-raw-call.md), [followed files](../bugs/a-hung-disk-held-a-followed-file.md), [the memory of names](../bugs/a-frozen-disk-shut-every-name.md) and [the log](../bugs/a-log-file-stopped-a-lab.md).

**Options.**

1. A deadline on every operation. No caller could then forget one. But a rename that is given up still happens, later, and the store and the journal rely on the order of their steps. It also costs a goroutine for each step. Not built.
2. A deadline on each piece of work, which goes on in order when its caller has left. Chosen. The node hands out only its watchdog. Callers use `Await` for reads, `Save` for whole files, and `SmallFiles` or `Scratch` in the gateways. `internal/rules` refuses a direct call.

**Waiting once.** A get by name needs several files in turn, and three seconds for each is over the call's ten. So a file with an overdue operation is refused at once, and a disk that has done no work for three seconds is given 300 ms for the next read.
Refusing every read after the first hang is simpler, but one bad sector would then hide a whole disk's last copies.

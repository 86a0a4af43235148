# Three independent tests of 67a7643f, three of its fixes, and their leads

The first three took the core, the clients and the operator's tools, on real processes, for about an hour each, and made 17 finds. Three more tried to break the fixes, and made ten, of which nine were the fixes' own doing. All are in [bugs](../bugs/README.md). The machine was heavily loaded, so their times are rough.

| Check | Result |
|---|---|
| About 156,000 recorded calls, and 18 runs of random faults | Under true orders no wrong bytes, false 404 or stale confirmed name. P13 and P22 were broken. Twenty-three promises were not checked. |
| Upgrades from all four older formats, and the package under a running systemd, in an emulated machine | The upgrades held. The package gave three finds. |
| Zips past 4 GiB and 65,535 entries in four readers, and 320 Git LFS objects through nginx under faults | They held. |
| The audit's `shocks`, `patch-night` and `term-start` | They passed. `behind-nat` was invalid, since the machine was overloaded. |

## Leads that held

- Revocations, vouches and write-offs cross round trips of 3 s.
- 700 unread S3 listings or zips took 107 MB at most.
- `DELETE` honours `If-Match`.

## Seen, and not traced

- `status` [omits a lab that died in its drain](../bugs/a-drain-behind-a-cut-stayed-missing.md).
- Laptops with only IPv6 are ready, yet get 503 if the labs advertise IPv4.
- At 20% loss on every link, votes were not back in 100 s, and the busiest lab took 12 KB/s.
- One survivor of a second founding was enough for the permanent gap.
- The guests that a roll call remembers are never pruned, and each that has gone costs it 8 s, 32 at a time (read). At most 65,536 are kept, until a restart. To forget one could leave a roll call incomplete.
- With the labs' campus cut off a minute after 110 laptops came, only 6 puts of 32 were taken, where 67a7643f took all.
- With a fifth of the links at 10 Mbit/s, 92% of gets are in time. Nearly all that are late are the slowed nodes' own.
- A killed `fetch` can leave a hidden partial file, since it opens one before it notes it (read).

## Tests and judges that these tests found looser

| What | How |
|---|---|
| `foundedTwice` | It excuses a permanent gap with no write-off, [which the contract does not](../bugs/a-second-founder.md). |
| `dismissTheUnjudged` | It removes some firewalled laptops before the ring is judged. |
| `judgeQuorum` | A list that opened after its member's confirmation can pass a put. |
| `judgeGrowth` | From 500 nodes on, puts are due after 55 s, where it was ten. The stories and trials now wait for a large start's waves before they begin. |
| `checkCopies` | It excuses a fourth copy while a closed lab is awaited. |

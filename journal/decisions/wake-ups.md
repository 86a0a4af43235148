# One wake-up for each event

An idle laptop took 3.3 CPU-ms and 50 wake-ups a second, where Garage takes 0.6 and 5. A trace of its system calls showed about seven events a second, a datagram or a timer, and six wake-ups for each.
On this VM a wake-up costs about 0.1 ms, mostly in cold caches, so the floor is one for each event. All figures are measured, in a fleet of seven.

| What woke the other threads | Now |
|---|---|
| The socket's goroutine handed each message to a second one. | It handles the message itself, if the lock is free and the kernel's stamp shows no backlog. Otherwise the queues work as before, so a flood of hellos still holds up no session. |
| A Go timer wakes the monitor thread and starts a goroutine, and setting one interrupts the poller. | On Linux the loop and the chores each wait on a `timerfd`, by raw calls. It also runs on during sleep. |
| The chores looked at the disk every two seconds, in four goroutines. | A node that keeps nothing looks every 20. |
| Layers whose periods end a millisecond apart each had a wake-up. | A deadline over 100 ms away is rounded up to 4 ms. |

| | Laptop: CPU-ms, wake-ups a second | Keeper |
|---|---|---|
| Before | 2.95, 45 | 5.3, 74 |
| The first three, which were not taken apart | 2.0, 16 | 3.6, 27 |
| And the quieter gossip of the same day | 1.1 to 1.3, 10.5 | 2.2, 17 to 25 |
| And the rounding | 1.0, 9.5 | 2.2, 17 to 22 |

What remains is the protocols' own events: three exchanges a second, and three timers that find nothing to do. Other systems keep Go's timers and the hand-over, and were not measured.

`GOMAXPROCS=1` had halved the wake-ups, but a get of 2 MiB needs several cores, and changing it as load comes and goes stops the world. In one later run on four cores, a lone get of 1 KiB cost 0.47, 0.54 and 0.96 CPU-ms in all with 1, 2 and 4,
so a machine that runs hundreds of nodes should set it to 2. A longer timer slack would quiet the monitor thread,
which is 7% of a keeper under puts. But that thread starts before `main`, and no call reaches it in a build with cgo.

## The handshake

Both ends together took 0.55 ms: four signatures checked, two made, and two key agreements. CIRCL's X25519 takes 48 µs for a key and an agreement, against the standard library's 109, which makes it 0.46.
Its Ed25519 is slower, 71 µs against 60. Remembering certificates that were checked would save 60 µs at each end, but only on meeting a member again, which sessions that last make rare. It was not built.

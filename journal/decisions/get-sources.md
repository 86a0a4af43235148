# A get turns to an ordered list of sources

**The problem.** A get's state was implied by three flags and a placeholder search, and its order by two functions that called each other. Its result had no body, so the node fetched that from the shelf by key.
The node, the search and the shelf each timed it. A campus cache had no place to go.

**The choice.** `blobs/get.go` has the phases, `sources.go` the list, and `deadline.go` the deadline. A get with no offer walks the list from the top, and the first source with anything left to try takes the turn.
An assertion holds a 404 to the quorum read's own verdict. The result carries the host's handle, and how far down the list the get had to go.

| Option | Why, or why not |
|---|---|
| Sources are constants, with one method each | Chosen. They share what the get has learnt, and the constant doubles as the result's label. |
| An interface that yields peers | Each source would need most of the get's state. Not built. |
| Keep every decision as it was | Chosen, since it can be checked. Six storms tell the same story byte for byte. |

**The deadline.** The search ends 7 s after its start, and a transfer gets its bytes' time at 16 KB/s besides. The get then cancels it. Before, the shelf let a crawling transfer run for up to 30 s more, in case a retry came; but the transport gives one up once it is 3 s behind that pace.
A reader may leave sooner, since its call may have spent time on earlier steps. `core` times that by the same rule, and asks the get for the bytes' time.

**The tail** (simulated; 100 nodes, 40% always on, 200 blobs, seed 1). The state machine alone changes no figure of either trial. The differences are [`core`](one-core.md)'s new deal of the seed.

| | Before both | After both |
|---|---|---|
| `crowd`, cold blobs: p50, p99 in ms | 164, 408 | 164, 406 |
| `crowd`, one blob, about 50 gets | 193, 409 | 164, 232 |
| `prices`: datagrams of a get; of a 404 | 8.7; 138.7 | 8.8; 139.1 |
| `prices`: their median waits, in seconds | 0.04; 0.47 | 0.05; 0.52 |

**Where the campus cache goes.** It is one more source, before `LikelyHolders`. It keeps the turn for as long as it has a home to try, since a quick fall back to the ring brings the collapse back.
A home that fetches for others is one more `core.Reader`, so it needs no second table, and no client takes a stale 404 from its search.

**What it still lacks.** `env.Body` is a whole, checked body, so passing bytes on as they arrive needs a handle that comes earlier. `fetch.Fetch` still mixes asking, transferring and blaming, and drops the bytes of a failed attempt. It also still follows the key's record by itself, so recorded holders are no source of their own.

# `driftwood dev`, and the web page

Figures were measured on loopback, on a 32-core machine that was busy with other work. They describe the
demonstration, not the system: loopback has no delay or loss.

## Processes, not goroutines

Nodes as goroutines of one process would start faster, and could not be left behind. But killing one would
be a polite `Close`, and the demonstration exists to show the impolite case. Processes turned out cheap:
100 nodes took 20 MB resident each, and formed their ring 4.4 s after the first started.

The tests use the same package, `localnet`, so whatever starts a network for a person also does in CI.
Ports are chosen by the system and reported by the node. Probing for a free port first would be a race.

## Leaving nothing behind

| Option | Ctrl-C | `kill -9` of dev | A node that is stopped | Systems |
|---|---|---|---|---|
| Kill the nodes on a signal | yes | no | on Ctrl-C only | all |
| `PR_SET_PDEATHSIG` | yes | yes | yes | Linux |
| **A pipe that each node reads, and a process group each** | yes | yes | yes, by the orphaned group's `SIGHUP` | the pipe: all |

With 100 nodes, five of them stopped, none was left a second after `kill -9`. Only Linux was tried. The
temporary folder does survive a `kill -9`.

## One page for one node and for the whole ring

Only `dev` knows every node and can kill one, but the page comes from a node. Either `dev` listens at
`--api` and forwards everything to a node, or the node forwards `/v1/dev/` to `dev`. We chose the second,
so that the `curl` line talks to a real node with nothing in between.

The page is 57 kB of plain modules. A framework would have needed a build step or a committed bundle, for
two views. It polls every 0.7 s while it is visible; at 100 nodes one picture is 356 kB and took 43 ms.

Nodes are drawn in ring order but evenly spaced. To scale, in a network of 60,000, a node's twelve
successors would share a third of a pixel.

## The route is retraced, not recorded

A lookup reports its owner and its hops. To record the nodes between would add 8 bytes a hop, or a flag
and a second path through the router, for the sake of a picture. The page instead applies Chord's rule to
the tables that it has, and draws a dotted step where it has none. The count in the text is the real one.

Is the drawing true? We compared its length with the real hops of 500 random lookups on 100 quiet nodes.
The first version was a hop short 5 times. We had assumed that a node goes straight to any neighbour that
owns the key, but it cannot know what its *farthest* predecessor owns. With that mended, 500 of 500
agreed. Just after a crash they can still differ, since a real lookup goes round the dead.

## What looking found

The browser tests passed, and a screenshot taken right after a lecture had played said "no gets yet". Waits
were measured in the handler of `/v1/blobs`, and the file gateway does not pass through it. So the
histogram in `/metrics` would have left out exactly the gets that students make. Timing now wraps the node
that all gateways share. `go test -artifacts ./internal/gateway/ui` keeps the pictures of every view.

## Completion

The library that we tried for kong brought five more modules with it. Walking kong's model takes 25 lines.
Bash is tested; zsh and fish were tried by hand.

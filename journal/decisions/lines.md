# Keeping a history small

A history must remember what is retired, or a stale one brings it back. A floor did that, but a configuration in doubt holds the floor down. Above it
we kept sixteen ids and forgot the rest (four storms failed so), and at 32 configurations in doubt every change was dropped in silence.

The floor cannot simply pass a doubt. The missing members may have opened a rival at any epoch, which looks just like a stale configuration of our own.

| Option | Why not |
|---|---|
| Keep every id | Six bytes a change, for ever: 8 KB a day among laptops (reckoned). |
| Ranges of epochs for each leader's run | Grows with every restart of a leader. |
| Give a long doubt up, until an order | Small, but it drops a living rival, and the order need not name its members. That is a wrong 404. |
| Ignore old configurations unless they come with a hand-off | Merging would depend on its order. |
| **Lines** | Chosen. |

A configuration continues a line or starts one. Only its own line can open one that continues, so the argument for the floor holds for each line by itself.
A leader starts a new line once four retirements have piled up. The line's floor is not stored: it follows from the latest retired id.
After 1,000 changes during one doubt a history has two configurations and at most six ids. The model check starts lines at will, and passes.
At first a leader also started a line whenever its partitions were on different ones, so that they became one run. In a long doubt that left an id behind for every fifth new keeper or so, for ever. Such partitions now keep their own lines.

Separate doubts still cost a configuration each. That cannot be avoided, since a write-off must name their machines. So from eight on a leader
adds one only when a third of the members are gone or puts are at risk, and at 32 it stops; the 503s and `status` already give the write-off's command.

## A leader in a crash loop

It stays first in its list. The second keeper now leads beside it after 15 s of restarts, or of dead members left in place, since one that crashes
within a second shows nobody a restart. Nobody else need know: any of a list's first six keepers is heard as a leader. A change for each of its restarts spent every leader's budget, so after two in a row for one node the next waits 20 s. Two neighbours in a loop at once are not covered.

## The upgrade

`/readyz` means that a node can route, and scripts rely on that. So the manual now waits for `/readyz?voting`. The independent check's script changes in one line:

    -            until(n.ready, 30, 0.05)
    +            until(lambda: n.call("GET", "/readyz?voting")[0] == 200, 60, 0.05)

## The quota on hearsay

Nothing tells made-up keys from true ones, but a second keeper can say how many there are. When a source's quota runs low the puller asks one, and allows for
the difference. A sole survivor with over 400,000 keys is still slowed, and named: it cannot be told from a rogue.

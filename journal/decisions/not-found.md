# When a node may say "not found"

## The problem

A body proves itself, so finding one needs no quorum. Absence has no proof. Lookups name the wrong owner about once in 5,000 under
churn, and half the time just after a cut heals (a model's figures), and the side of a cut that lacks a blob looks, from inside,
like a healthy smaller network. Yet *not found* for an acknowledged blob is a wrong answer, whatever has failed.

## Options (a throwaway model's figures: 150 keepers, 4% churn a minute; puts acknowledged / absent keys answered, in %)

| Rule | Churn | Even cut | Half lost | Wrong answers |
|---|---|---|---|---|
| Each keeper judges itself sure or in doubt | 100/100 | 98/0 | 93/0 | 20,421 of 489,000 |
| Panels of 15 that choose their heirs by Paxos | 100/100 | 45/44 | 49/49 | 128 of 4,877,000 |
| Rosters of 16, quorum 5 | 100/100 | 95/3 | 93/3 | 0 of 201,000 |
| **Rosters of 24, quorum 6** | 100/99.9 | 99/0 | 99.9/0 | 0 of 3,973,000 |

We looked for something simpler than rosters and found nothing as safe. Leases lean on clocks, and these machines sleep. A fixed
number of shards avoids runs of slices, but no one number suits both 3 keepers and 60,000. Rosters of 16 are cheaper, but lose 7%
of puts when half the fleet goes. [docs/storage.md](../../docs/design/replication.md) has the rule as built.

## What we changed from the model, and why

- **No rounds.** The model's clerk ran a round with all 24 whenever anything changed. But every fact that it decides on ("this seat
  had synced the proposal, and had not signed off") stays true once it is true. So ours keeps each correspondent's last report, and
  calls only those that disagree with it. A newcomer costs one exchange, not 24.
- **Except before proposing**, when every answer must be under 5 s old. A node that has just been cut off would otherwise propose a
  roster of the few that it can see. That is safe, but if those few then vanish it leaves a day of doubt.
- **Seats have no address.** One that is outside the window is found by looking up its id. Rosters are a third smaller, and a seat
  that comes back at a new address needs no special case.
- **An older roster of the same generation may accept a proposal.** With "lower generation" only, two clerks that propose the same
  generation can leave the later proposal unopenable for ever. The argument needs only a total order.
- **Settled rosters are forgotten beyond the last 16.** Above a stuck floor they would grow by one a minute for a day. Forgetting is
  safe because a seat's having left is also read off its own ledger: it knows a newer open roster.
- **A report names its process.** The model copied names instantly. Really they are pulled after the ledger is read, and a node that
  restarts on an old disk in between would hand over a new ledger with old names.
- **Three warm witnesses at least.** A founder that comes back with an empty disk and no `--join` founds a ledger of its own, and
  would deny every blob. So a network of one or two nodes answers 503 for an absent key.
- **Cold seats do not sign off**, for their signature would vouch for names that their disk may have lost.

## How we know

`TestNotFoundNeverMissesAnAcceptedName` plays the bare rule with no network: any nodes may talk in any order, and anybody may propose
anybody. 3,690 conclusive polls over 4,648 generations missed no name. Merging a ledger without its names, or opening a proposal at
once, each makes it fail. The whole node is then simulated under faults, and checked on real machines: see
[docs/promises.md](../../docs/promises.md).

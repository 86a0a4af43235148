# ok-to-stop: the machines that are to stop judge for themselves

## The problem

An operator could not ask whether a room may be switched off. The answer must never be a wrong yes, and the usual next step is to stop those machines and ask again at once.

## Options

| Option | Cost (reckoned) | Verdict |
|---|---|---|
| Reason from placement: never over two machines, or one campus | None | Wrong just when it matters: after a loss, on full disks, or with two campuses |
| Judge from [health](health.md)'s kept audits | None beyond those | Up to 20 s old, so blind to the set that was stopped last |
| Send the plan down health's tree for a fresh audit | 300,000 calls for each question, which cannot be shared | A flood in any member's hands |
| Ask only the machines that are to stop, and have each call its partners | Some 50 small calls and one scan for each machine | Chosen |

A blob that a set can strand is held by that set, and a quorum that it can take with it has its members in it. So nobody else need be asked. The price is that a machine which is off already gets "cannot tell".

The heartbeats' digest proves all of a partner's shared copies in 20 bytes. Under puts some digests always differ, so the blobs that only such partners have are asked after by key.

A partner vouches from its index, and reads no file. So a copy whose file was deleted under a running node still counts until that node next lists its store, within 20 s in a small one. By hand, with three of four files just removed, we got a yes for the last holder. Listing the store for each question would cost a full keeper seconds, and would still miss rot, so `--for-good` now [has the copies hashed](../bugs/wipes-approved-on-unread-copies.md).

One copy that stays is enough for a yes, as the contract has it, and the answer warns of that. A rule of two would refuse most sets of three in a small fleet.

## Waves

A wave is a campus. One that is refused is halved, by turns along the ring, until its parts pass. So a spread fleet has as many waves as campuses.
A fleet on one campus needs more than "campuses plus two", and no plan could do with fewer: at most six of 24 keepers may reboot together. Halving is not the best division either: six machines get four waves where three would do.

## Wrong guesses

- **I judged every configuration that a machine is still in, by its own history.** In simulated fleets of 35 keepers that refused 16 to 17% of harmless sets, and held up a campus for the whole five minutes allowed.
  A node that has been pushed off a list hands off, tells the leader, and then looks again only after six hours. Until then its history shows an old configuration as waiting for members that have long handed off.
  It now judges only where it has yet to hand off, or no leader knows that it has. That alone took the refusals to 1 in 196.

# A check of the changes to upkeep and speed

An independent check read the changes since b00934b3: every change to an existing test, judge or limit, and the riskiest changes to the product. It ran only the tests near what it found.

## What it found

| Finding | Evidence | Outcome |
|---|---|---|
| Among twelve keepers or fewer, any member that may store could list every key, as a possible head (0df70048). | `TestAMemberThatKeepsNothingCannotListKeys` failed on real processes. | Mended meanwhile by cb6176ad. `TestAKeeperCanListOnlyTheKeysNearItsPlace` now also asks a keeper that has just restarted. |
| A tap's tag is tied to no time or address, so an outsider that had overheard one could repeat it. | Simulated, at 1,000 a second: each of five newcomers waited 184 s at that join address, the outsider learnt the addresses of 34 of 40 members, and the taps took 50,064 bytes of room. | A token counts once (00ec02b0): `TestARepeatedTapKeepsNoNewcomerOutAndListsNoRing`. |
| A stalled course said `fetching` during each vain try. | `TestTheOldEditionStaysUntilTheNewIsWholeAndTheNameNeverGoesBack` failed 11 times in at most 600. | Only bytes end a stall. That test is unchanged, and passed 400 times of 400. |

A wrong guess: the same taps in bursts, 50 ms apart, kept nobody out, even at 3,000 a second. The door recovers between two bursts.

Still open, and in [the limits of security](../../docs/design/security.md#out-of-scope):

- An overheard tap still draws three addresses from each node, once. Whoever has over 2,048 taps can go on repeating them.
- A revoked member keeps the network's secret, and so can make new taps.

## Tests that are less strict

| Commit | Change | Judgement |
|---|---|---|
| 8bdb9eac | Storms that are late while accounts are full are a new known issue. | A failure that is marked, and not mended. Its test bounds neither how many of its three seeds are late, nor by how much. |
| 46c87980 | The heal behind busy uplinks has a fixed 57,000 B/s, where its calm would now give about 34,400. | An easier workload, after it failed with 10 to 12 late seeds of 16. The links are those of the last release, with the same bound and seeds, so it still shows a regression. It no longer shows that links which are 70% busy today bear a heal, and they do not. |
| 71503640 | The unit test of a leader's patience went with that mechanism. It bounded the wait for room by 2 s for puts, and 30 s for 404s. | No test bounds those waits so closely now. `TestListsChangeThoughSomeMembersNeverHaveRoom` allows 80 s. |
| d93d81aa | The unit test that a source which is catching up is not searched went with its mechanism. | `TestALabThatIsBehindIsNotSearchedByAllItsLists` covers the purpose. |
| | A stranger's taps were limited to 6,000 bytes of room. Once taps had tags, that test's were never charged at all. | Restored by `TestARepeatedTapTakesLittleRoom`. |
| | The catalogue's benchmark checks a result's publisher, where it checked its key. | Cards now hold only stubs of keys. |
| | The test of lanes in `bulk` has a prompt writer. | It no longer covers lanes that feed a file. |

## Tests that are as strict, or stricter

- The storm's check of records begins where it last stopped, but still passes only if all blobs are right at one instant.
- The planted deletion of surplus copies follows the code. The account's tests have the same limit, under more callers.
- The roster's test believes only labs, and a new one covers laptops. The guides' test replaces that of the operators' guide.
- [The judge of names in a gap](bare-titles-in-a-gap.diff) now takes a gap's refusal for a bare title that was published under its full name only. That is the contract's rule, and full names must still be served.
- Four marks of known issues are gone. Health's cost is bounded by 5,000 B/s, down from 25,000, and a slow caller's backlog by 6 MiB, down from 33.

## Read, with nothing found

These rest on reading alone.

- **A cache file that is rewritten in place.** A glance does not count as a reader, so it may see another blob's bytes. But it compares a hash or checksums before anything leaves.
- **Pages that are sent without a copy.** A loan holds its body until it is closed, and only a body in a file is ever exchanged under it.
- **Surplus copies.** A holder that loses the lot takes its mark back before it vouches, which ends its own deletion.
- **A merge without a pull** happens only where the history adds nothing.
- **`ok-to-stop`** leaves out only what two that stay have retired. `--waves` may print a wave that is not yet safe, and the guide asks again before each.
- **`fetch`** syncs an unnamed file before it links it, and links over nothing.
- **A put's repeated record** changes no tally.

The rules of belief during growth were read, but not tried against a forger. A keeper whose history is still of the network's first few takes a head's report without a witness.

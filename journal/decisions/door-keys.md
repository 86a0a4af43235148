# Door keys, and a new key for an old id

**Problem.** One key admitted members and signed every order, and renewals kept it on a server. Whoever broke in could erase everything.
A lecturer who lost a laptop could only be revoked, and then nobody could change their courses. An independent trial by users found both.

This page gives the construction, so that it can be read against the code. One who did not write it has [read it against the design](#a-second-reading). It has had no other review.

## The construction

All signatures are Ed25519, and each statement begins with a text of its own. Nothing is used but the standard library.

| Thing | What it is | Code |
|---|---|---|
| Root | The network's key, as before. It alone signs orders and warrants, and certifies those who publish or store. | `member/issuer.go` |
| Door key *n*, 1 to 16 | Its seed is HKDF-SHA-256 of the root's seed, with no salt and the info `driftwood door key 1 number n`. | `member/door.go` |
| `Door` order (kind 24, general) | `latest`, `ended`, and the 16 public keys. A node keeps the highest of each number, so sequence does not matter. The one with two zeros and no date is the bare list. | the same |
| Certificate | As before, with the signer's number in the six spare bits of the rights' byte, which is signed. One of a door counts only if it has neither right, and its id ends in `d002d`. The root draws no such id. | `Network.SignerOf` |
| Credential file | A second PEM block has a `Door` order. v0.3.1 reads only the first. | `member/credential.go` |
| Enrolment | The server's TLS certificate carries its `Door` order. The client checks that under the root that the token pins, and then that the server has proved the key `latest`, before it sends anything. | `enrol/client.go` |
| Receipt | Signed by the key that signed the certificate. | `authority/receipts.go` |
| `Rekey` order (kind 136, about a member) | Id, number and key. The highest number wins, then the later date, then the greater key. Links take no other key for that id. | `member/keyring.go` |
| `door.key` | The network, its shared secret, one door key's seed, and the order that handed it out. | `authority/doors.go` |

**Why a door's thief cannot publish, store, erase or expel.** Links take rights only from the root's certificates. `Network.Verify`, which checks records and notes, and `Network.Ordered` know only the root.
A hello has the same bytes and the same two signature checks whoever certified it (`TestEveryDoorsReaderIsMetWithTheSameHello`; its time was not measured).

**Why ending a key ends all that its thief made.** A door's certificate is renewed only by the same or a later door, never by the root. And `--stolen` ends every door so far.
Ending only one would not do: the thief's readers could have renewed at the next, if the theft is noticed after a routine change.

**Why a replaced key cannot publish.** A note needs two keepers that its author has asked in person, and their links refuse that key. Records that were filed before stay valid, since no reader asks which key signed.
Whatever must not outlast a theft, such as a release of space, asks `Link.Keys.IsCurrent` of the certificate that `Network.Verify` returns, once `Orders.InformedAbout` holds for its id. It must ask again when a `Rekey` is obeyed.
A node that is catching up holds back a member's messages until it has asked about it, and drops them if the answer is a `Rekey`.

## What today's members needed

The design left this open, and it was most of the work. A member that came by token has a random id and 90 days, and no door can renew that.

| For readers | Verdict |
|---|---|
| Let a door certify any id | Rejected. Its thief could take a lab's place on the ring, and be sent its messages. |
| An order that lists the old readers | Rejected. 50,000 ids are 400 KB on every node (reckoned). |
| All join again | Rejected. Credentials were to keep working. |
| **The door gives the nearest id that it may certify** | Chosen. The node saves it, and reopens in its process. Nothing depends on a reader's id but its revocation, so `revoke` names both. Two of 60,000 readers share the 44 free bits with a chance of 1 in 10,000 (reckoned), and then report `cloned`. |

| For lecturers and labs | Verdict |
|---|---|
| The root signs long certificates in advance | Impossible. It never recorded members' keys. |
| The door collects requests, and the operator carries them to the root | Not built. It needs a second protocol, and two journeys. |
| Wait for each one's next renewal | That keeps the root online for 30 more days. |
| **Once a door is out the root grants ten years, and a node that hears of the door asks at once** | Chosen. It takes up to five seconds. A lease never ended a membership, so nothing is lost. |

Open tokens for readers are *moved* to the door, so that no use is spent twice. Receipts let a door renew a member of which it has no record, so a new door needs nothing from the last.

**A restored root** would hand out a key again, perhaps a stolen one, or give a `Rekey` a number that loses. So both commands take the higher of the folder's number and a node's. `door` also takes the node's revocations, or a revoked reader would return under its new id.
With no node in reach, a folder that may be a copy needs `--not-restored`.

**A wrong guess.** I expected the readers of an ended door to learn of it from refusals. On real processes they did not: nobody who had the order spoke to them, and they went on welcoming each other, with a `status` that was clean for two minutes.
So a node now sends such an order to six of those that it is about to cut off. The same mended [an old bug](../bugs/a-lapsed-reader-was-not-told.md).

## A revoked lecturer's courses

Hiding them is how the operator is rid of offensive cards, so that stays, unless an assistant who is still a member has published the course. Naming one is not enough, since an owner can name anybody.
A `Rekey` that lifts a revocation was considered, for those who were revoked before this. It was not built: storage, vetting and v0.3.1 all rely on a revocation being for good.

## The price

- The root cannot know when a door's certificates end, so revocations of its readers never lapse, and a reader from before the door counts twice towards the 131,072.
- A server on a door gives a node only its own order. Takedowns that restored disks have lost come back with the root's next command.
- A door does not hear of later revocations. It renews such a reader, whom every node refuses.
- A thief chooses its readers' places on the ring. With the server's address too, it can take a newcomer's token, since a token cannot know of later orders.
- After `replace`, a lecturer's machine that kept copies is a lab that has vanished. At first its write-off did not last, since any message from the id counted as a sign that it had run on. Only one from a key that may store does now.
- One id in a million from before this ends in the doors' bits. A thief could pose as that member, with no rights.

## A second reading

The author of [logins](logins.md) read the table above against the design, and against `member/{door,certificate,credential,keyring}.go`, `authority/{doors,invitations,receipts,rekey,revocations}.go`, `enrol` and `link/{chain,refusal}.go`.
That was by reading, and by building on it. It did not cover the spreading of the orders, or what storage does after a `Rekey`.

**Verdict: the code is what this page says, and the invariant holds. I found nothing to mend.**

- A door's signature becomes a certificate only through `SignerOf`, which checks the rights and the id's bits. The signer's number is in the signed bytes. `Certified` passes no door keys, and `Ordered` has only the root.
- No key launders another's work. The root's number is 0, so `checkRenewable` has it refuse every door's certificate. A receipt counts only under the key that signed the certificate, and for that id.
- The client checks the door's order under the pinned root before it sends anything, and refuses an answer from another door than the one that it spoke to.
- It departs from the design in three ways, each for the better: `--stolen` ends all earlier doors, a door's order is separate from the bare list, and old readers get a new id.

Three things are true and were not said.

- "Each statement begins with a text of its own" leaves out that the root and the door keys also sign an X.509 envelope and TLS 1.3 handshakes. Those begin with `0x30` and with 64 spaces, and ours with `driftwood`, so none can pass for another.
- A door's thief can certify a key of its own for **any** reader's id. So nothing of value may ever be given to a reader for its id.
- After a routine change the old key stays valid for ever, and can sign certificates that never expire. The guide says that this is no answer to a theft, yet advises it when an administrator leaves. It does not shut out one who kept a copy.

## What logins will need

- `Authority.Signer()` certifies, and `idFor(member.NewID())` gives an id. `grant` writes the receipt and `log` the line. A new call beside `/v1/join` gets the pinning from `apply`.
- `authority.OpenToAdmit` opens a door. Settings for issuers belong in its folder, which outlasts a routine change of key, and must not outlast `--stolen`.
- Reader keys should derive from a secret of their own, by HKDF from the root with `ended` in the info, and travel in `door.key`. From the door's key they would change at each routine change.
- `revoke --person` is a command of the root, and only the door knows persons. It needs the door's `members.log`, or a list that the door prints. Bear the first price in mind.
- A node tells why it is refused through `Link.RulingOn`, which reads no clock.

## What was run

`cmd/driftwood/keys_test.go` and the guide run on real processes. By hand, once, a network of five labs and a student that v0.3.1 had made went through the upgrade, a door and a `replace`, and kept its token, its credentials and a follower.
The unit passes `systemd-analyze verify`, and has never been started. Nothing was run with more than ten nodes, so the burst of thousands of labs that ask for their ten years at once is not measured.

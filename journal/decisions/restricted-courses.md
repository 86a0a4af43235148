# Restricted courses and sealed exams

**Problem.** Any member read everything, so a consortium could publish neither a licensed textbook nor an exam. An independent trial by users found that.

[The design page](../../docs/design/restricted.md) has the construction. This page says where it departs from the plan, and why. Figures are reckoned unless marked measured.

## Where a blob's secret is

The plan wrapped the store: manifests would name plaintexts, and a reader would find each ciphertext in the edition's folder, under an HMAC of its sum. Only the second column was built.

| | A wrapper around the store | Secrets in the manifests (chosen) |
|---|---|---|
| A seek in a large course | First a get of one of 256 subfolders, in turn: 0.3 to 0.8 s on a slow link | Nothing more than in an open course |
| A range and a whole part | The range cannot be checked against the plaintext's sum, so whole readers check two things | Both check the ciphertext, as before |
| Who has the course's secret | Every reader, so a former one can confirm a guess, and `--new-secret` must resend everything | No reader, and that flag is not needed |
| Gateways | A second `Library`, to be chosen rightly at some twenty places | One, which decrypts for whoever brings the entry |
| Takedowns, `ETag`s, caches and read-ahead | Each needs the translation | They go by the stored key, unchanged |
| Manifests | Unchanged | 44 bytes more for each blob, or 37% for a lecture's |

The price of one `Library` is that it must remember nothing decrypted under a key alone. Its folders are kept by key and secret, and no encrypted file enters the table of sums. A test lists a folder and then asks for it without its secret.

## Smaller choices

| Question | Choice, and why |
|---|---|
| Readers in one opener | About 64, and not 1,000. A start waits for its opener: 7 KB against 110 KB, which is 0.9 s at 1 Mbit/s. |
| The top's manifest | It is listed in the envelope, and got beside the opener. So a start has one more get in turn, and not two. It also shows with no key that two editions have the same files, which a blind range needs. |
| Who encrypts | The command, so that plaintext never reaches a node on another machine. The node keeps the private keys, and hands out only one course's or one tree's secret. |
| A repeat | Age is randomised, so the last envelope's files are put again if tree and roster are the same. A repeat then mends, and makes no edition. |
| Members with no login | A machine's own key can be listed. An id cannot: nothing maps ids to keys, and a door's thief can take any reader's. |
| Whose name `ada` is | The provider's and the claim's, and not the campus's. Campuses that share a provider share its names. |
| The door is down | Names keep the keys of the last edition, with a warning, since one may have been revoked. New names wait. |
| Opening at a time | On the lecturer's machine. The node also compares its peers' clocks, which it heeds beyond ten seconds. |

## What I nearly got wrong

- *The next edition takes its readers from the newest.* After a revert that would bring a removed reader back, for new files. It takes them from the envelope that was made last.
- *An opener needs only the secret.* An assistant could then plant the openers of the lecturer's sealed exam in their shared course, with a roster of their own, and wait for `course readers`. Openers and rosters name their course.
- *A sealed exam can use the course's secret.* Then equal keys would show that this year's paper is last year's. Hence the salt.
- *Refusing to name an open tree is enough.* By then the plaintext is on four disks. So `publish` and the page's uploads ask first, and in doubt fail where signing would.

## What is left

- The page cannot publish to a restricted course, or change its readers.
- If every record since the restriction is lost, and the lecturer's node has lost its disk too, `publish` with no `--readers` takes the course for open.
- A name that has passed to a new person keeps its old key until that person signs in. A door in a new folder forgets who had a name, unless `names/` is copied.
- An opener's stanzas have four bytes of each key's hash. Whoever may publish can therefore test a name against a list.
- A follower fetches every opener and the roster, which is about 200 bytes a reader. To ship the openers beforehand under one more key would save that at `open`, and was not built.
- A late reader cannot open the earlier editions, so a range that does not name its edition gets 428 where it might not need to.

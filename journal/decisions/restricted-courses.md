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

## What was run

- **On real processes:** `cmd/driftwood/restricted_test.go` asks every gateway as a reader, a stranger, a visitor and another login, online and offline, and searches all disks for a marker. `gateway/ui/restricted_test.go` has Chromium sign in at a real provider, play and seek, be removed, and open an exam both ways. The guide runs as it is written.
- **In one process:** 5,000 readers open an edition and a removed one does not. No 5,000 nodes were run, and no node with its clock set ahead: a reader has no key to open a seal with, and reads no clock.
- **Seventeen checks were taken out one at a time.** A test failed for sixteen. The seventeenth showed a test that took success for a 503. It was mended, and then failed too.
- **By hand, once:** a student whose campus had only a following lab left, with the other four labs killed, opened an exam by its code in 32 ms.
- **Beside v0.3.1, by hand, once:** it followed and checked a restricted course, and signed no successor. But **this version's command sent plaintext through a v0.3.1 node,** which only calls such an edition unconfirmed. The command now looks at the edition itself. v0.3.1's own command still sends before it is refused.
- **Class lists:** of 101 variants of three lists, as spreadsheets and editors save them, 93 gave the same readers and six were rightly refused. Two rows of headings were refused, and a fence of backticks was taken for a name. Both are mended.

[The timings](../../docs/performance.md#restricted-courses) are of 6a026468. Reading costs nothing that they resolve, but for 15 ms at a course's first read. Against the commit before encryption, open courses moved by about 5% or less, or got faster, but for `publish` of one small file (105 to 116 ms) and a first read (35 to 40 ms, in ranges that overlap). Other changes lie between those commits too.
Two changes came after, and neither was timed on a quiet machine. `publish` had looked the name up twice, and now does so once. And a part's secret is found while the one before is encrypted, since a next edition took 29% longer. On two shared cores it then took 1.7 and 1.9 s, against 1.7 and 1.8 for an open one.

**Not traced:** in all three series the fourth publication of 384 MiB, which was an open one, took 6.3 to 6.6 s and not 1.6. The commit before was given only two, so it may do the same. It did not show on three labs with 300 MB, nor in 80 s of small publications.

## What is left

- The page cannot publish to a restricted course, or change its readers.
- If every record since the restriction is lost, and the lecturer's node has lost its disk too, `publish` with no `--readers` takes the course for open.
- A name that has passed to a new person keeps its old key until that person signs in. A door in a new folder forgets who had a name, unless `names/` is copied.
- An opener's stanzas have four bytes of each key's hash. Whoever may publish can therefore test a name against a list.
- A follower fetches every opener and the roster, which is about 200 bytes a reader. To ship the openers beforehand under one more key would save that at `open`, and was not built.
- A late reader cannot open the earlier editions, so a range that does not name its edition gets 428 where it might not need to.

# Logins and doors

**Found by** independent tests of access, of the operator's tools, and of what real providers send. No real provider was run.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unverified address met `--require email=`, and named a reader if only the userinfo said so. | One of two users of the claim checked, and the userinfo was not asked. | The claim itself counts for nothing. The userinfo is asked whenever an address matters and the token is silent. | `TestAnUnverifiedAddressMeetsNoRequirementAndNamesNobody` |
| A renamed student read what was meant for her old name's next holder (K28). | The key changed only at the next holder's login. | It changes as she signs in under another name. | `TestOneWhoHasTakenAnotherNameLosesTheKeyOfTheFormer` |
| A restored door had new editions encrypted to a revoked key. | Only the act of barring changed it. | A name's holder is checked against the bars whenever a lecturer asks. | `TestARestoredDoorThatHasItsBarsRevivesNoRevokedKey` |
| `door --stolen`, and later `door --out` on the old folder, revived the thief's tokens. | The guard went by the command's flag. | It goes by whether that folder's key was ended. | `TestTheFolderOfADoorThatWasEndedGetsNoNewKey` |
| A door gave a revoked id again, and listed it as a member (K39). | It heard of no revocation by id. | With `--api` it reads them from its node, whenever their number has changed. | `TestADoorLearnsTheRevocationsThatItsNodeHas` |
| `join TOKEN` overwrote a student's reader keys. | Only her private key was passed on. | Her login and its keys are too. | `TestJoiningAgainAfterATheftKeepsTheEarlierReaderKeys` |
| `sudo revoke --person --door FOLDER` stopped all logins. | Root left files that the door could not read. | It is refused, in favour of the server's address. | `TestRootWritesNoBarIntoTheFolderOfAnotherAccountsDoor` |
| A crashed door stayed down. | Its unit forbade a restart after status 2, which is also a panic's. | That line is gone. | `TestTheDoorsUnitRestartsItAfterACrash` |
| A list as `email` stopped a login. | The library decodes that claim as a text. | The door reads the userinfo itself. | `TestWhichLoginsCount` |
| A login that was dated ahead blocked the next. | Only a token's age was bounded. | It is refused, with the cause. | The same |
| Joined values, too many groups and a remembered account gave refusals that hid the cause. | | They name it. Joined values are not split, since that would admit a "former student". | The same |
| Dots in a client's id, and slashes in a login name, could not be written. | Each was cut at one fixed place. | Every place is tried. | `TestClaimsComeInManyShapes`, and the second test above |
| A 428 advised an address without the exam's code. | The code had been cut off. | The advice has it. | `TestASealedExamOpensByItsLecturerOrOnACampusThatIsCutOffByItsCode` |

**Cost.** One more call to the provider where an address matters. At first a userinfo that refuses the client stopped such logins, as an independent test showed: it now counts as none. A door with wrong options is restarted every five seconds. Editions published after a student's rename need her new name on the list.

## Still open

Each has a marked test. There was no time for an attempt at any.

- **A new client makes new persons** where subjects are pairwise. A revoked student joins again, and the others lose their keys at their next login. A person could be recognised by the operator's `--name-claim` when their record is of another client, and bars could then go by name too.
- **A restored door forgets that a name changed hands,** since the count is kept only in `names/`. So does one whose backup is from before a barred person's first login. Receipts could carry the count, but they come only every 15 days.
- **A restored root hands out a key again** if no node was told of it. Nodes take certificates of keys that no order has handed out, and learn nothing from them. They should take none before that order, which readers could bring in their credentials.

A reader whose credential's folder is read-only still falls out under a door, and a replaced key may still ask for readers. Neither has a test.

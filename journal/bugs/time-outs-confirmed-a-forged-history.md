# Time-outs confirmed a forged history

**Found by** an independent review of the design, after a test in `internal/attack` had failed once with "has taken a forged history". All results here are simulated, but for that package's.

| How it showed | Cause | Fix |
|---|---|---|
| Two witnesses that did not answer confirmed made-up members to a keeper whose history was not sound. | A time-out was heard as an empty history, which opposes nothing. | Only an answer is heard. Witnesses that are known to be silent are asked last. |
| A leader with four of its eight followers slow took made-up members, and asked nobody. | A slow follower counted as absent, so the history was not sound. A node that had met too few keepers then "could not judge", and accepted. | Only a follower that is disbelieved counts as absent. Every keeper of the list is a witness, met or not, so a node that has met few asks them. `canBeJudged` and the calls that met keepers beforehand are gone. |
| Among 24 keepers, 177 of 254 members that kept nothing were heard as leaders of the whole ring. Among four, all were. | The ring is one block there, and whoever lay before its list counted as its leader. | Only a keeper in view leads, unless the history waits for the teller or is not sound. A leader still hears any member near it, but from an outsider it takes only what two witnesses have too, retirements included. |

**What one keeper may still do among 24 or fewer.** The first six of the list are heard on the whole ring, since it is one block. What they say must still pass the second rule.

**Cost.** A node whose history is not sound, and whose witnesses have all died, waits until they leave its view. No message has changed.
Over the same 400 storms, puts and 404s were back after a median of 7.1 s and a mean of 38.6 s, against 8.2 and 40.5 before (90%: 86.5 against 88.8; the time includes waits for the operator). One storm missed a limit of traffic, where three had failed.

**Tests.** `TestTimeOutsConfirmNoForgery` in `internal/sim/storm` (fails on ten seeds of ten without the fix). `TestAMemberThatKeepsNothingLeadsNothing` and `TestAnOutsiderRetiresNothing` in `internal/storage/belief`.
`TestAKeeperIsNotHeardOnTheWholeRing` has its fleet of four again, beside that of 26, and no longer depends on how full the victim's view is.
It now lets pass the keepers' own configuration that outbids the forgery, as its neighbour did: the refusal now comes after an inquiry, which makes the leader outbid.

**Another test that passed by luck.** `TestAClassSharesOneFetch/guests` failed on 11 of 40 other seeds before this change, and the change dealt it one of those.
Twenty seconds after their start, up to seven of thirty guests have not heard of the campus's only lab, and each fetches for itself. All had after 35 s.
The test now waits for that, and fails if it takes over forty rounds. It passes on 40 seeds of 40.
An independent check found its verdicts as strict. It no longer demands that guests know a lone lab after twenty seconds, which nothing promises.

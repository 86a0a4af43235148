# Fourth copies while labs are dying

**The problem.** `a-term-of-power-cuts` once [lost a blob](../bugs/third-copies-waited-through-power-cuts.md), and its fix rested on four passes.
A pass says little about so rare an event, so we measured the margin. A copy of the case reads the times of the files in every store, the dead machines' too.
A *spell* is the time for which a blob has under three copies on machines that will come back. A machine dies every 12 s, so a spell of over 12 s can leave one copy, and one of over 24 s none.

## The margin was thin (measured)

| Program | Cores for each fleet of 25 | Runs, and cuts in each | Spells | Over 12 s | Longest | Blobs down to one copy |
|---|---|---|---|---|---|---|
| af978f26 | 2 | 1, 20 | 558 | 5 | 17.2 s | 0 |
| af978f26 | A third | 3, 20 | 735 | 1 | 13.3 s | 0 |
| Without 1b8ba303 | Three quarters | 4, 16 | 1,039 | 0 | 10.4 s | 0 |
| Without 1b8ba303 | A half | 4, 30 | 3,348 | 33 | **20.7 s** | **5** |
| Without 1b8ba303 | One for two fleets and two busy loops | 2, 30 | 1,439 | 0 | 10.2 s | 0 |

The median spell is 7 to 9 s. One fleet on a third of a core ended by refusing 49 gets of 427, and had lost nothing.

The longest spell was traced. The holder's view took 12.8 s to lose the dead machine, where five is usual. Its heartbeat failed 1.1 s later, the sweep waited 2 s for more news, and the copy took under 0.1 s.
By then the other holder had died. So the tail is the view's, and nothing in repair was stuck. All 33 long spells came from a few deaths in one run.

Two guesses were wrong. Starved cores do not thin the margin: they take live machines for dead, which makes spare copies.
And 1b8ba303, which gave a silent primary 20 s again under load, had not mended the trial that it was for ([the cause](../bugs/a-swamped-host-paid-for-old-hellos.md) lay elsewhere). It is undone.

## Options

| Option | Why, or why not |
|---|---|
| Wait for no silent lab, or only for a minute | Every reboot would copy a disk. Even an hour's wait [doubles all repair](placement.md#how-long-to-wait-for-a-silent-lab-machine). Not run again. |
| Do not wait once two of a blob's holders are down | [Tried before](copies.md). It doubles the commonest repair in a healthy fleet. |
| More heartbeats while the view is slow | They would go on the accounts that are already in debt, and gain a few seconds. Not built. |
| Do not wait 2 s before a sweep | That only suits this case's 12 s, and costs three calls in ten in a split. Not built. |
| Count deaths on separate occasions | A restart blurs when each partner fell silent, so it needs a new record in the log. Not built. |
| **Do not wait while many labs are lately lost, on three campuses that are otherwise up** | Chosen. It needs no message and no record, and never acts in a healthy fleet, a campus's power cut, a split or a usual night. |

We reckoned that the last would gain two to four times, since fourth copies are background work, and nearly left it out. It gains far more, because a blob is now at two copies only if two deaths come within one repair.

| Simulated: 400 blobs, 30 cuts, three seeds | Blobs at three copies or fewer just after a cut | Falls to two copies | No new copy for over 12 s | Longest | Blobs down to one copy |
|---|---|---|---|---|---|
| Before | 71% | 3,031 | 88 | 19 s | 14 |
| After | 21% | 230 | 3 | 17.5 s | 0 |

That prototype also gave up the machines of a campus that was silent as a whole. The rule as committed does not.

## As committed (measured)

Six fresh seeds, 7131 to 7136, played the whole case of 40 cuts, and all held. One needed a vouch. [The copy of the case](../runs/margin-of-a-term.diff) only adds the measurement.

| Cores for each fleet | Runs | Spells | Over 12 s | Longest | Blobs down to one copy |
|---|---|---|---|---|---|
| Three quarters | 4 | 578 | 0 | 10.5 s | 0 |
| One for two fleets and two busy loops | 2 | 180 | 0 | 10.5 s | 0 |

That is three spells for each cut, where there were 27. A run makes about 5,000 copies, which is what four for each blob and one for each that died come to.

Four other cases near repair held once each, and `busy-links-starve-repair` three times. `campus-power-cut` failed once, with all 300 gets refused within 0.4 s, while it shared three cores with two cases that fill them on purpose.
Its errors were not recorded, so overload is only the likely cause. On the same seed with a core of its own it held, as did af978f26.

## The price, and what is left

- A mass failure that is spread over campuses, or a patch night that has a tenth of the labs down at once on three of them, now starts fourth copies. That is background work, for five minutes, and the copies are surplus if the machines return. Its volume at full size was not simulated: the model of capacity does not have this rule.
- A network of one or two campuses is as it was.
- The longest spell is no shorter. There are only far fewer, and a slow view still delays a third copy.

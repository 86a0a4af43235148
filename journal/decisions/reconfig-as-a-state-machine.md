# Reconfiguration as a state machine

## The problem

A design review counted five booleans and eight timestamps in a leader, ten and five in a follower, seventeen cases in one switch, and no assertion. One struct was embedded in everything, so any file could reach any state.
To trace [the fleet that refused puts](../bugs/a-replaced-fleet-refused-puts.md) we had to write a printer for those fields first, since nothing could say what a leader was waiting for.
And the next step, one list for a block of keepers, has to change exactly this code.

## What was built

| Package | Job | Lines |
|---|---|---|
| `reconfig` | Who calls whom, and when: leaders, members, deputies | 3,640 |
| `exchange` | Swapping and merging reports, records before histories | 600 |
| `belief` | Which reports may be merged. It sends nothing. | 400 |
| `operator` | Write-offs, vouches, roll calls and call-ups | 1,080 |
| `neighbours` | Which run each keeper is, who has left, who leads, whether they multiply | 290 |
| `report` | The message | 290 |

A leader stores two things: why it pauses, and the stage of its next change, which only `change.step` moves. A follower's `link` has five states in place of three booleans and a nil pointer.
The phase is derived from those and from the histories. The ten causes of a change and its six holds are tables, and their tests fail if a row has no case.
A storm that ends in doubt now tells the leader's phase, cause and hold.

**No behaviour changed.** `driftwood-sim storm --digests` sums up every datagram with its time and its ends. All of 130 storms have the same sum before and after: seeds 1 to 100, and 15 each from 60,000,000 and 100,000,000.

**It did not shrink.** There were 5,314 lines, and are 6,300. Without comments, blank lines and imports that is 3,972 and 4,411. The review had reckoned 4,800 in all.
Named states, tables and the split of every function over a complexity of 15 cost lines, and with identical traces no case could go. The package's own tests grew from 476 lines to 929.

## The options

| Option | Verdict |
|---|---|
| One stored phase, as the review drew it | It cannot keep the traces. A leader may stand by or wait for its list while its proposal is still with the backers, and takes that up again afterwards. One variable forgets it. |
| `step(event) []Action`, as in etcd's raft | Not built. Events here only note what they have shown, and a beat compares what is with what should be. That is why a lost message leaves nothing undone. Calls, lookups and claims of bytes would all have had to become actions. |
| One table of waits for leaders and members | Not built. A member waits on what it last heard of its leader, and shares no row with it. Its cases are now four functions, by its standing in the list. |
| The witnesses' calls inside `belief` | An inquiry may itself exchange reports, so the two packages would have needed each other. The rules stayed pure, and `exchange` asks. |
| Assertions on what other nodes send | No. An assertion stops the node, so each is about the leader's own state alone. |

## How to give a block of keepers one list

This has since been [built, with other marks](blocks-of-keepers.md). The plan was in seven steps, of which the last four touch this code. Compare digests after each move of code, and run storms after each change of behaviour.

1. **Keepers name their run in the view's exchange.** Not built. Today keepers meet by leading each other, and `belief` counts only those in `neighbours.Table.Met`. With three leaders in place of 24 most would stay strangers.
   Feed `Table.Meet` from `Reconfigurer.Follow`, and call `listener.Renewed` when it reports a change. A quick reboot then shows too, so the first two cases of `member.reportTime` may go.
   An empty body of a view's request means "only a sign of life", so the eight bytes cannot simply trail it.
2. **Marks.** A leader knows only its `span` and its `list`, which `takePosts` reads from `Role.Ranges`, so the machine itself need not change. What assumes that a span ends at its leader is `partition.LedFrom`, in `member.reportTo`, `belief.HasSay` and `operator.bringFrom`,
   and `neighbours.IsAmongFirst`, which measures from a partition's start and must measure from its mark. `takePosts` keeps a leader only if its span's last partition is the same. `Reconfigurer.ahead` ranks deputies, and should need nothing.
3. **Lists stop waiting.** Delete `room.go`, `budget/floor.go`, the last row of `holds`, and all of `priority.go` but `pressed`, `seemsGone` and `missesTooMany`. `awaitsHeal` asks `urgency` whether a change is routine, and needs a test of its own then.
   `votes.go` goes too, but for `isEndangered`, which ends the wait for a still list, and `lacksVote`. Keep the stories of `vote_stories_test.go`.
4. **Heads go.** Delete `neighbours/heads.go`, the cause "a head chose its members", the hold `gathering`, and every `isHead`. Of `reconfig/heads.go` keep `standsBy` with `awaitsView` and `awaitsWave`, and the scouting, which the waves need.
   `exchange/pair.go` can go with them, but `rpc.Reports` must still be served while old leaders send it.

Receipts for brought records are not built either. They belong in `operator.serveBring`, whose map `pulled` is the same thing in memory, and need a new kind of record in the log.

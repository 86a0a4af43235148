# `health`, `lost` and `ok-to-stop` missed the wrong labs

**Found by** an independent test of the operator's tools, on real processes.

| How it showed | Cause |
|---|---|
| `ok-to-stop --for-good --campus` approved wiping a draining lab with last copies. | Only keepers and their partners were asked. |
| `authority lost` called blobs lost whose last copy was on a lab that lost power in its drain. | A lab counted as drained once its drain began. |
| A drained lab was down for ever, if a partner had been away. | Only memory held the news, and that partner never got it. |
| A rolling restart gave "All is well" with a new campus dead. | A lab with no partners was missed only in memory. |
| Running labs were down after an outage among 100. | A view that had stretched went on missing far labs. |

**Fix** (`health/labs.go`, which replaces `absences.go`). A keeper remembers each lab of its view in `memory.json`, and misses it while it is on the view's arc but not in the view. Only an order ends that, or the lab's own word that it is empty, which a drain now waits to give to one of its eight successors. Words have dates, and an audit goes by the latest that anybody has. The fleet's sum names the former labs that run and still have copies, and `--for-good --campus` asks those too.

A get's `"lost": true` had a rule of its own, which took a drain's start for its end, forgot labs at a restart, and was skipped if the recorded holders were written off. Now the reader asks the key's leader, which runs the audit's own count of the machines (`health.IsFinal`).
That costs a get of a lost blob one more call, and the leader one to each holder around it, shared by all who ask within 0.4 s. If a machine is silent, the 503 comes seconds later. A leader of 83ccac27 never says yes.

**What is left.** `directory/lost.go` and reconfig's `seen` now only say whose *votes* may be missing. So `write-off` does not offer a lab that died in its drain with no vote left: give the id that `health` prints.

**Cost.** A lab that has become a guest or a laptop, or is spared at night, is down or closed whenever it is off with copies. One that is drained by 83ccac27 is down until it is written off. A leaving lab makes eight calls, which count as a client's. A keeper writes `memory.json` when its labs change.

**Tests.** `internal/storage/labs_test.go`. The last row has only the tester's script, since those tests have perfect views.

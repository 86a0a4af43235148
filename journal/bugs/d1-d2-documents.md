# D1, D2: documents that were not true

Found by an independent review of 7103b56.

**Cause.** The code had changed under the documents, and figures had been copied from one page to another without their commit. No test reads what a sentence says.

| | What was said | What is said now |
|---|---|---|
| D1 | From three campuses on, a campus that is cut off refuses puts. | Only where the keepers are spread. With 18, 3 and 3 labs the largest can go on. |
| D1 | The runs of 99476b3 and d229cb5 were v0.2.0's. | Each has its commit. |
| D1 | Nothing of the upkeep in the last real run at 6,000 nodes. | It reached 294 KB/s, at c6c247b. And 60,000 nodes have not been shown. |
| D2 | `promises.md`: 400 TB needs 6,000 machines, and only T4 is missed. It named a trial and a verdict that do not exist. | 3,000, as elsewhere. It lists each promise that is missed, and names only what exists. |
| D2 | `alerts.yml`: a day ends a doubt. | Only the machines' return, or a write-off, does. |
| D2 | `protocol.md`, `architecture.md` and `running-a-node.md` described legs that are sent twice, a get that asks four keepers, a drain that asks six, and older formats that are all refused. | What the code does. |

**Tests.** `TestEveryLinkLeadsSomewhere` and `TestEveryTestThatIsCitedExists` in `internal/rules` guard links and names. The sentences were checked by reading.

**Cost.** None.

# Four faults of installing

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `make dist` failed. | It copied two files named README.md into one folder, and no test ran it. | The documents keep their folders. | `TestThePackagedProgramPutsAndGets` |
| Laptops behind a firewall could not use a lab at its second address. | The kernel chose the source of each answer. | With `--advertise`, the socket notes which address each peer called, and sends from that. | `TestAnswersComeFromTheAddressThatWasCalled` |
| As root, `service install` wrote a unit that could not start. | The program lay in a private folder, or in `/tmp`. | It is refused, with the command that moves it. | `TestTheMachinesServiceNeedsAProgramThatItsAccountCanRun` |
| No credential could be written to an exFAT stick. | A new file got its name by a hard link. | Without links, an empty file claims the name, and the whole one is renamed over it. | `TestASecretIsCreatedOnceOnExFAT` |

What was not chosen (reasoned, not measured):

- **Always send from the advertised address.** It needs no table, but breaks those who call another address, such as a lab's private one.
- **Note the called address on every node.** It would add a control message, a lock and a map to each datagram. A node without `--advertise`
  is called where its datagrams come from, so it gains nothing. It now pays one comparison with nil.
- **Have `service install` copy the program.** An upgrade of the original would then leave the service on the old copy, with no sign.

The package's test unpacks it under a new root, and does not run its scripts, which make an account. The container's files have not been run, for want of an engine.

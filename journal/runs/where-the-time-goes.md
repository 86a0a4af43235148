# Where the time goes among 60,000 nodes

**The question.** At full size, are the slowest gets slow because machines compute, send, use their disks or wait, and for what? Is it every host, or a tail of them?
An earlier run of 51aabf68 at this size showed that a split and a restart of every lab take the gets down, but recorded no stages of a get, and no time that a process waited for a processor.
One machine of 32 cores carries 3,000 nodes, where a lab has a twentieth of the sessions and a campus a tenth of the homes. So the answer needs the full size: 200 VMs of eight cores, for the ten minutes of `where-time-goes`.

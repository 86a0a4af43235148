# Six thousand real nodes, with blocks of keepers

**The question.** Which limits of `consortium-after-waves` does today's code break among 6,000 real nodes, and by what cause? The 60,000 may be tried only once these pass.
One machine of 32 cores carries 2,400 nodes at half of its processors, and has neither round trips nor a split. So the answer needs twenty VMs of eight cores, with 300 nodes each, as among 60,000.

# Upkeep on 6,000 real nodes

**The question.** Which nodes pass the limit on upkeep, and on what? [The last run](homes-on-6000.md) had spikes that no simulation shows, on labs that were not sampled. Now every lab's counters are kept.
A view of keepers is full only from some thousands of nodes on, which is more than one machine carries. The scenario is `consortium-60000`, with a shorter churn and calm, and no reading back.

# Homes and the one account, on 6,000 real nodes

**The question.** The campus's homes, the roster and the account for upkeep have run on 120 real nodes, and on thousands only in the simulator.
One machine of 32 cores cannot carry 6,000 under load, and has no delay between its campuses. Do they boot and keep the promises there, and what does a get now cost a host?
The answer sizes the run of 60,000, and should be known before that run's boot is tried.

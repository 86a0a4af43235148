# Days and nights of 60,000 nodes and 400 TB

Every figure below is simulated: the shipped placement code, in [a model](../decisions/capacity.md) of repair and of the links.
There are 60,000 nodes on 40 campuses, and 400 TB. Lab machines have four-day sessions and two-hour absences. Laptops have heavy-tailed sessions
and nights, so that over 4% of the fleet leaves a minute. 1% of all machines are destroyed a day. The campus of the events has a fifth of the machines.
Unequal disks are of 0.25, 0.5, 1.25 and 2 TB.

## Three days, after one of warming up

None of 2,097,152 sampled blobs was lost in any run, and at least 99.998% were in reach in every minute. Where there are several seeds, each column has the worst.

| Lab machines | Event | Seeds | Repair, TB a day | Over the bytes destroyed | Mean disk | Fullest, ever | Over the mean, at worst | First guess |
|---|---|---|---|---|---|---|---|---|
| 6,000 of 1 TB | none | 1 | 34 | 2.1 | 28% | 39% | 1.41 | 99.8% |
| | 8,000 laptops join in a minute | 1 | 33 | 2.2 | 28% | 39% | 1.42 | 99.8% |
| | campus away for an hour | 1 | 39 | 2.3 | 28% | 39% | 1.41 | 99.8% |
| | campus destroyed | 3 | 126 | 1.2 | 35% | 47% | 1.37 | 99.6% |
| 6,000, unequal | campus destroyed | 4 | 125 | 1.1 | 35% | 48% | 1.47 | 99.2% |
| 3,000 of 1 TB | campus destroyed | 3 | 132 | 1.1 | 70% | 82% | 1.24 | 98.6% |
| 3,000, unequal | campus destroyed | 3 | 133 | 1.1 | 69% | 90% | 1.40 | 98.4% |

In the day of warming up, the fullest of 6,000 unequal disks reached 1.48 to 1.52 times the mean.

*First guess* is the share of gets, on the last day, for which one of the four keepers that rank first has a copy. The others cost one more round trip.
It falls as machines are replaced, to about 80% after 100 days.

## Half the campuses off for 13 hours every night

The 8th to 11th nights, with 6,000 lab machines of 1 TB, and one seed. What moves includes the repair of machines that fail meanwhile.

| Event, on the second day | Moved in a night | Of all copies | Of the catalogue | In reach, in the worst minute | First guess |
|---|---|---|---|---|---|
| none | 2.6 to 3.3 TB | 0.15% | 0.8% | 99.98% | 84 to 73% |
| campus destroyed | 4.9 to 5.9 TB | 0.29% | 1.5% | 99.98% | 85 to 76% |

The first two nights are dear if the blobs were put before the machines had shown their habit, as here: a tenth of them are out of reach, and 850 TB move.
Machines that stay on end up twice as full as the mean. With only 3,000 machines and the campus destroyed, those nights **fill some disks completely**. After a week
the fullest is back at 91%, up to 15 TB move in a night, and the worst minute has 99.90% in reach.
That was before a night's copies could [fill a store to 99%](../bugs/l3-dead-campus-asleep.md#stores-that-are-nine-tenths-full). In so tight a fleet more now moves, and the fullest disks are full every night.

## A campus away for ten minutes

| Other lab machines | Moved, of what the campus holds |
|---|---|
| All are up (5 campuses, or 40) | nothing |
| Fail as above, so that one in forty is away | **4.1%** |

The second row is the blobs that had another holder away already. They are down to two live copies, and those do not wait.

# Slow faults: onset, outcome and linked snapshots

## The problem

With `above 30 for 3 min` on a bearing that warmed, the snapshot began at 45 °C, two and a half minutes after the onset. The alert went on saying 48 °C with the bearing at 80, and by Monday the log had dropped the rest.

## Who works out the worst value

| Option | Why not, or why |
|---|---|
| The task, as it runs | It is on the path of every sample. A new owner starts from before its waiver, not from the alert, so the worst so far would have to go through the ledger with each finding, and every review would have to put it right |
| Headquarters, from trends | Ten-minute rows have a sensor's extremes, and not a rolling mean's or a gated value's. They come minutes late |
| **Read the log afterwards** (`edge/course`) | Chosen. It costs live samples nothing, keeps nothing, and a failover or a late sample is only a span to read again |

Only the third was built. It runs the rule's own stages with a tap on the detector's input (`rule/stage/trace.go`), so a rule has one meaning here too. The onset is the detector's own timer, read when the alert's time is reached.
Each reading starts a look-back early, and so a rule with an hour's mean is read every quarter of an hour at most. Keeping the stages between readings would save that, at the cost of memory and of state to invalidate.

## Where the curve goes

It was first planned as a field of the alert. A curve is up to 2.4 kB, and an alert's revisions go ahead of windows' ends, so every clear and acknowledgement would have carried it. It is a record of its own, sent last, and stored in the alert's row, which gives it backup and retention for nothing.

A restored headquarters compares only alerts' revisions. Raising the revision when the curve changes is not enough: a backup between the two messages has the revision and lacks the curve. So a cleared alert's revision rises after its curve has been acknowledged.

Each point keeps the time of its own worst value. The alert's worst then follows from the points, and a late span can take it back without the whole fault being read again, which the log may no longer allow.

## Linked snapshots

A snapshot by hand already had a cut, markers, revisions, the last place on the link, and no place in feeds or lists. A linked one is that, with a reason. Its id is a hash of its streams and window, so a new leader that asks again asks for the same.
The leader merges, and not each task's edge, since a storm's alerts are on all edges. An onset waits up to a minute for the readings of others near it.

Alerts whose windows hold their whole fault are left alone. Following them would have added a ledger entry and a message for each of a storm's 6,000, to say what their snapshots show.

## The ten oddest

The edge of an alert's task reads the turbine's other sensors for that minute, and judges each as headquarters' ranking does. For a slow fault it is the onset's minute, since a cause lies there.
The ten with the highest oddness would be a trip's loudest effects, so the first three kinds to move are always among them. A kind counts once, and is saved whole.
The snapshot also has the alert's own streams of that turbine, which cost the link nothing, so one ranking has causes and effects.

At first only the daily budget bounded looks. On `site` with 30 turbines, whose 200 lone alerts come in 4.5 minutes, they took 80 of the edges' 774 processor seconds: 55 to read the log, 14 to judge and 8 to sort samples by sensor.
No tuning would make that 3%, so a farm takes 12 in any 5 minutes, and lists the rest as left out.

## Recording without ringing

A trial already ran a rule, kept its alerts in the ledger through failovers and late input, and showed them to nobody. A rule that records is run in the same way, and the leader asks for a snapshot for each confirmed one.
A healthy minute has no start: `above 1.5 MW` is one episode for days. So `at most every` also repeats while the episode lasts, and no second word was needed for a timer.
Each turbine gets its own snapshot, even in a storm. An overlay is lined up on the moment of interest, and a shared snapshot has only one.

## The budget

200 MB a day is 0.5% of a 4 Mbps link, and at most 1 TB a year for 14 farms. It is charged in the ledger by declared rates, and not by bytes sent, so that every replica decides alike and a snapshot is whole or absent.

## Checks

Seeds from 620,000,000 hold each point, worst value and onset against the checker's own arithmetic, and each linked snapshot against what was sent.
`TestAWarmingBearingShowsItsOnsetWorstValueAndEnd` does the same on real processes, with an edge killed and the link down. `-warms 10m` gives it the full length.

## A longer log

Three hours of log is no use on Monday, so with no `hold_mb` it takes half of what the outbox's budget and other files leave of the disk. That is 234 GB of the 480 GB disk that the install guide asks for, or 15,000 segments.
Measured on a disk in memory, with 40 turbines in each segment:

| Segments | Memory | Opening | A read of the newest | `Holds` | The roll of files |
|---|---|---|---|---|---|
| 1,000 | 8 MB | 0.12 s | 12 µs | 0.15 ms | 20 kB |
| 5,000 | 44 MB | 0.40 s | 32 µs | 1.5 ms | 104 kB |

Memory grows by 0.55 MB for each GB, and the roll is written twice for each segment, so the default stops at 250 GB: 140 MB of memory, and 4% more writing.
`Holds` is called for each part in a census, and looked at a part of every segment. It now passes over segments by their arrivals.
Not measured: a full log of that size on a real disk, and how long its census takes.

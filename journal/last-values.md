# Report-on-change values that outlast both copies

**Problem.** On MQTT and line protocol, the last value of a report-on-change sensor was only in memory. After a blackout it was unknown until the sensor
changed, which can take days, and rules on it were blind. The [second independent check](audit.md) counted 32 missed alerts, 3 that never cleared,
3 that were dated late, and 174 records that blamed the source.

An outdated value that is restated as true is worse than none: it invents alerts, in snapshots that are called complete.

## Options

These were judged on paper.

| Option | Why not |
|---|---|
| Gateways repeat their values | It was the advice, but a subscription in OPC UA doesn't, and nothing tells an operator until the power cut |
| The holders write their notes to disk | A reader can't tell an old or wiped disk from the latest, and both holders may be gone for good |
| Store changes in the ledger after the acknowledgement | A blackout in between brings back the old value |
| Store them before it, and trust the ledger | A gateway that drops its backlog, or loses power too, hides a change. With no quorum, no change could ever be acknowledged |
| **The same, with a lease in sample time** | Chosen |

## The lease

Each turbine has a page in the ledger: its values, and a source time `Until`, 3 s beyond its periodic samples and renewed every second.
After a loss, the values are restored only if the gateway's first periodic sample is at or before `Until`. A gateway resends from its last acknowledgement, so
that one test shows both that it dropped nothing and that the page was current. An old disk, a wiped ledger and a long loss of quorum all fail it.

A change waits for the ledger only while a page without it could still pass. With no quorum the lease runs out, and changes are acknowledged as before.
A change that was stored but never acknowledged is resent, and dropped as a repeat. One that was never stored is resent, and follows the restored value.

The lease runs on the samples, not the clock. So a gateway that repeats one refused request is held up until the quorum returns. We considered answering it after a few
seconds anyway. But a blackout just after that answer looks exactly like one before the change, and would restore the old value.

A page names its home by the holders' writer number, so a home that was replaced can't overwrite its successor's.
A sensor that chatters is marked as having no value, once. In the test, 600 changes in a minute cost fewer than 100 commands, renewals included.
A turbine without report-on-change sensors costs the ledger nothing.

## Reasons

A piece's gaps cover all of a group's sensors, so one sensor's lost value had no way to reach headquarters. Rows that say "lost" would have needed a filter in
every reader of samples. The page keeps the spans instead, and the leader adds them to a piece as gaps with an empty span, which older code ignores.

A farm that numbers a source's samples now takes its incarnations from a range of its own. A change between two of those is the farm's loss, not a restart of the source.

## The late alerts

Both holders of the rule's input were away, and came back. The task asked the source, which on these protocols could send nothing, waited 3 s and went on.
The holders then returned with the samples, so the snapshot was complete. The turbine's home had sealed those samples itself, so it now keeps them for 45 s and answers in the gateway's place.

In the simulation, each of the ten pairs of five edges was paused for 12 s, with six turbines:

| | On time | 1.4 s late, and complete | 1.5 s late, and partial |
|---|---:|---:|---:|
| Before | 54 | 5 | 1 |
| After | 59 | 0 | 1 |

The one that is left had its home among the two.

## What random faults found

The new stories were also run with drawn faults: twice two, three or all edges lost, with changes close to each loss. These were there before:

| Finding | Mended by |
|---|---|
| With no quorum, two edges stand in for the rest. When those returned, a home resumed from their outdated notes, restated an old value and invented an alert | A home asks every edge in reach for notes. One whose source skips ahead first asks whether it was replaced, and refuses the message if it has nobody to ask |
| A gateway that sends each request to another edge also reached a home that was cut off. That home sealed what it got, with gaps and an old value, and kept it for its own shards | The same refusal |
| A replaced home learnt so only from its next batch. A gateway that repeated one request made none, and was refused for ever | The home checks its session four times a second |
| With one shard far behind, a home went back to its oldest note, and sealed over what came after | It takes the latest |
| A download moved a restated sample that followed a gap to the start of the window, before the value was true | It stays where it was restated |

A gateway of the batch protocol that never restates could also set headquarters against `verify`. Changes that came at even intervals were summed up as one
stretch, which hid their pauses, so a snapshot with no value for its first 17 s was called complete. Such stretches are now split.

Some of this remains. Edges that return meet the others one by one, and two homes can both be acknowledged for a second or so.
Of 150 new draws on the last build, one listed an acknowledged sample as a `sequence_gap`, after two of five edges were paused. None had a wrong value or a wrong alert.
Two changes earlier, one draw with three of five paused had restated an outdated value. It has not recurred, but nothing rules it out
unless a farm with no quorum refuses these protocols. A farm that is split into two working parts, both of which a gateway reaches, was not tried.

We first guessed that acknowledgements would show a home that it had been replaced. They don't: returning edges acknowledge to each other before they meet the stand-ins.

## Cost

`windsnap bench field influx --edges 4 --turbines 16`, five runs of each build, side by side on a busy machine. These turbines have no report-on-change sensor.

| | Million samples a CPU-second | An edge's peak memory |
|---|---|---|
| Before | 1.09, 1.07, 1.08, 0.91, 0.92 | 192 to 197 MB |
| After | 1.03, 1.07, 1.06, 0.91, 0.93 | 234 to 237 MB |

The memory is the 45 s that a home keeps, about 10 MB a turbine. The time that a change waits for real disks was not measured.

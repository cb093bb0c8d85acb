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

Some of this remained, and the next section takes it up. Edges that return meet the others one by one, and two homes could both be acknowledged for a second or so.
Of 150 new draws on that build, one listed an acknowledged sample as a `sequence_gap`, after two of five edges were paused. None had a wrong value or a wrong alert.
Two changes earlier, one draw with three of five paused had restated an outdated value. It has not recurred, but nothing rules it out
unless a farm with no quorum refuses these protocols. A farm that is split into two working parts, both of which a gateway reaches, was not tried.

We first guessed that acknowledgements would show a home that it had been replaced. They don't: returning edges acknowledge to each other before they meet the stand-ins.

## Edges that return, and a farm with no quorum

A throwaway story drew faults for six turbines on line protocol: two or three of five edges, or one or two of three, paused, cut off or dead for 2 to 16 s.
They failed up to 0.4 s apart and returned up to 2 s apart, with changes and a gated alert close by. Half the gateways sent each request to another edge.
We found the causes on draws 1 to 1,000. These are draws 1,001 to 1,600:

| Draws with | Before | After |
|---|---:|---:|
| Samples listed under a source's reason | 17 | 0 |
| An outdated value | 2 | 0 |
| A missed, late or wrong alert | 50 | 0 |
| Periodic samples `copies_lost`, though no edge had died | 151 | 2 |
| `copies_lost` for a sample from after the second edge failed | 195 | 5 |

| Cause | Mended by |
|---|---|
| A home that returned took the next request, which skipped nothing, and holders that had been away with it acknowledged that. Its successor then saw a skip, found no later session, and sealed over it | A home that was alone or stood still asks before it acknowledges. For 2 s it wants to hear from all edges but one, since any that stood in are at least two |
| Such an edge claimed a session before it knew that it could open one, which ended the working home's in mid-flush | It counts the edges in reach first |
| With the home and both holders of the notes away, only the ledger had the values, and it had no quorum. The next home also began new numbers, which read as 0.1 s of `copies_lost` | A turbine with report-on-change sensors gives its notes to the holders of all its components. An acknowledgement already waited for them all |
| A held-up request set the age that a slow clock must keep, and the backlog passed that age as it shrank. The turbine's time was moved by 10 s | The 3 s start again when samples first return to that age |

We had put the outdated value down to two homes. The first one that we traced was the clock.

These were judged on paper:

| Option | Why not |
|---|---|
| Refuse these protocols with no quorum | Alerting would stop, where now it goes on. It is the only cure for a farm in two working parts |
| Read the page from the edge's own copy of the ledger | The lost majority may have stored a later change within the same lease |
| End a session when its edge has been alone | The last edge of three would lose its values and its 45 s, which may be the only copy |
| Give every turbine's notes to all its holders | The cost below. Turbines with only periodic sensors would gain 0.1 s of a record |

Two cases are left. A batch that was under way reaches some components' holders, and then its home is lost. The next home carries on after it, and drops the resend,
so a component whose holders missed it lists `copies_lost`. Sealing it again needs proof that the resend has all of the span, and we didn't build that.
And with no spare notes, a value restored by one home can follow the numbers of an earlier one, which reads as a `sequence_gap` of that sensor.
That showed in 3 of 400 draws before the notes were spread, and in none of 1,600 since.

## Cost

`windsnap bench field influx --edges 4 --turbines 16`, five runs of each build, side by side on a busy machine. These turbines have no report-on-change sensor.

| | Million samples a CPU-second | An edge's peak memory |
|---|---|---|
| Before | 1.09, 1.07, 1.08, 0.91, 0.92 | 192 to 197 MB |
| After | 1.03, 1.07, 1.06, 0.91, 0.93 | 234 to 237 MB |

The memory is the 45 s that a home keeps, about 10 MB a turbine. The time that a change waits for real disks was not measured.

Spreading the notes was measured with a build that spreads every turbine's, on `windsnap bench field influx --turbines 24`. The three builds ran side by side on 8 cores of a busy machine, three times.

| | Million samples a CPU-second | An edge's peak memory |
|---|---|---|
| Before | 0.85, 0.99, 0.77 | 171 to 174 MB |
| After, with no report-on-change sensor | 0.84, 1.00, 0.77 | 170 to 174 MB |
| After, with every turbine's notes spread | 0.79, 0.94, 0.71 | 218 to 222 MB |

# Getting back what the farm has lost

## The problem

When both holders of a shard die, its last 40 s are gone from the farm. The gateway keeps two minutes, but was asked only for what a rule needed.
Any other hole in a snapshot stayed `copies_lost` (seed 3463), though promise 4 says that revisions add all that could still be had.
The simulation's audit excused it. With the excuse narrowed to what the gateway has forgotten too, five new stories failed.

The way of asking was also poor. The edge ended the gateway's session, and opened the next at an earlier position. So every kind was sent again from there on,
with the live samples behind it, and for the time of a reconnection nothing was sent at all. The task gave up after 3 s without progress.
With 3 s stalls on the way to the gateways, a story then showed an alert 9 s off its true time, in 1 run of 12.

## Options

| | Option | Result |
|---|---|---|
| 1 | End the session for cuts too | Not built. Live samples would wait behind up to two minutes of old ones, and promise 7 allows snapshot work 1 s |
| 2 | A second connection for old batches | Not built. It needs its own dialling and failover in every gateway, and still shares the gateway's path |
| 3 | The edge asks on the live connection for one whole batch at a time | Built first, for cuts only. On a path with under twice the turbine's rate, the slowest alert during a refill took 0.162 s |
| 4 | The same, but a question names a span and its kinds, and one answer joins several batches | **Chosen.** The slowest alert of that story took 0.066 s |

Option 3 needs 300 round trips for a rule's 30 s of warm-up, so tasks could not have used it, and two mechanisms would have remained. With option 4 a task asks
for its whole hole, and gets 256 kB an answer. A cut asks for 200 ms at a time, and an edge takes at most 16 MB/s for cuts. Those sizes are estimates, and were not tuned.

Only one answer is under way on a connection. That is the whole of the flow control: a live batch waits behind one answer at most.

## Decisions on the way

- **The primary's repair asks, not the uplink.** With the link down nothing is pulled, and the gateway would have forgotten by its return.
- **A "no" is an answer.** What a source can't send again is a fact of the shard, like its gaps. A task stops waiting on it, and the gap in the record becomes final.
  So no time limit has to guess how slow the farm is. MQTT and line protocol, and gateways that don't declare `recalls`, get that "no" from their edge.
- **A task doesn't wait for a silent source.** The source may be dead, and the samples after the hole would never be judged.
- **A hole that a budget made is not recalled for a cut.** It would only be dropped again.
- **A gap that the source declared is recovered too,** if two answers show both its sides. Otherwise a silence inside a hole would be called `copies_lost`.

The audit now also wants every alert over lost samples at its exact time, unless the gateway was silent or had forgotten them.

## A report-on-change sensor's last value

Such a sensor's gateway restates its value each second, and a snapshot took the first restatement in its window for the value from before. If the sensor changed sooner,
there was none: 49 of 8,292 alerts in [the audit](audit.md). The record still said complete. Six stories showed it, with the last change seconds or minutes old, and across a failover, a blackout and a stalled rule.

Those streams now start 6 s early. One second would cover the Go client, but a stream counts as silent only after 6 s without a value.
With 6 s, complete implies that the value is there. The edges keep those kinds that much longer.

The alert records the lead that its farm used. Working it out from the catalogue would have changed the scope of records that are already saved,
and had headquarters wait for samples that an older farm never sends.

## Gateways on a starved farm

The first starved seeds stalled for about half the time, and only 2 of 400 failed. With an eighth as much time between stalls, 8 of 150 did.
In the one that was traced, a gateway left its edge after each 600 ms without a status, and sent nothing while it waited for the next edge's position. The farm took it for silent.
A gateway that has seen a working edge answer late now allows twice that delay, for 10 s. Six of the eight then passed.

It is not a whole cure. If an edge dies while every gateway's path stalls for up to 3 s, the move takes three slow round trips,
and a rule of `silent for 5s` can fire (201166, 210392, and at times 201077 and 201089). The farm has then truly heard nothing for 5 s.

## A clear by hand

The first 200 seeds with clears by hand found a missed alert in four (210083, 210090, 210128, 210168). The ledger ended the episode at the time of the clear, and ignored that key's events up to then.
A rule that lagged, in a stall or a replay, thus lost every episode between its progress and the clear: seven in one seed. The episode now goes on for the rule until that time, unless it ends or rises first.

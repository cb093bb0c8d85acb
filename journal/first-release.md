# What 0.1.0's checks found, and what it still got wrong

This is the state in which the first engine was released. It kept samples in memory on two edges, and never judged a span twice.
Most of its breaches follow from those two choices, and led to [the sample log](sample-log.md) and [judging late input](late-input.md).
Seeds are the simulation's, and [simulation.md](simulation.md) tells their stories. None of this describes today's engine.

## Results

| Test | New seeds | With a violation |
|---|---:|---|
| `chaos` at full size, with 8 cores or more each | 20 | None |
| `fleet-faults` on 6 farms of separate machines, with power cuts and a partition | 1 | None in 30,652 alerts |
| The simulation | 2,500 | None |
| The same, on an earlier build | 10,000 | 3: one since mended (145102), one a fault of the check (144060), and one a breach below (145609) |
| The same, starved or with clears by hand | 3,300 | 10, which [journal/simulation.md](simulation.md#false-reasons-and-split-storms) lists |

The `fleet-faults` run is of an earlier build too. A separately written client ran 20 more seeds under load, with the field protocols and up to all five edges failing.
Its 85,915 alerts had no value that was not sent, false `complete`, changed id or split storm. With three edges killed, two alerts were repeated and one record had an outdated value.
It met many of the breaches below, which [journal/audit.md](audit.md) counts.

## Known breaches

A machine that is short of processor time makes alerts late. A whole `chaos` run needs 8 cores to itself. The numbers below are seeds of the simulation.

A farm can't tell a gateway that is out of reach from one that has stopped. These follow from that:

- A rule across turbines goes on without a gateway that is unheard for 2 s, plus any pause that it has lately been making, and doesn't judge that span again when it is replayed.
  That includes what the gateway still held for a farm that was down (145609). An alert that needs those samples is early, late or missed (205224). Its record lists what it went without.
- A `silent` rule fires for such a gateway, and counts from the last sample that the farm got. So it can fire while a gateway that has lost its edge can't connect to any other (203297),
  or a little early if the rule fails over just after going on without a late gateway (203752).
- A blackout, or over 10 s without a quorum, counts as silence only if the gateway says so. A `silent` alert is then dated from the farm's recovery, and can be missed if the source is back first.

A storm can make two snapshots if its farm has been alerting for 20 s with no pause of 0.6 s. So can one whose alerts are held up over 20 s apart, if the first are saved by then.

These need two or more edges to fail together:

- If both holders of a span are away when a rule has to read it, and its source can't send it again, the rule goes on after 3 s. An alert there is missed, though a copy may return.
- An episode can give two alerts, if its first is still `pending`, and an edge that hasn't heard of it replays the rule over lost samples. So can a farm total's, if the loss of a member's samples ends it early (213050).
- A `pending` alert vanishes if every edge that showed it loses its memory, and either loses its disk or hasn't yet written it there (211211, 205126).
  One shown by a cut-off edge may name the rule's version from before an edit. One that HQ has heard of can stay `pending` there (206102).
- A span in which a gateway was rebooting may be listed as `copies_lost`. So may a source's silence, if its gateway is out of reach, uses MQTT or line protocol, or was silent for over two minutes. A `silent` alert for it can be early, late or missed, and so can a rolling step's just after it.
- Unacknowledged samples that only the lost edges had may be listed as `source_silent`, and their steps as `seal_mismatch` (207028).
- An edge that restarts in a farm with no quorum answers from its own disk after 10 s, and may show an alert's last moment of progress undone until the quorum is back.

Two starved seeds are not diagnosed. 200008 gave a wrong farm-total alert once, and never again in 280 runs. In 206996, a dead turbine's `silent` alerts are dated 19.5 s late.
Nor are two findings with several edges failing: a rolling mean's missed alert on a field gateway, and 0.1 s of a batch gateway's report-on-change sensor listed as `source_silent`.

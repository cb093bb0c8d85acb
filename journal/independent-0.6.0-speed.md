# An independent try at the work on speed

[Parked frontiers](parked-frontiers.md), [one pass](one-pass.md), leaps, [doubts on evidence](failure-tail.md), slow edges, [rounds](storm-ends.md) and [the scheduler](one-scheduler.md) all spare work.
Each could spare too much. This try looked only for losses, wrong answers, hangs and crashes, since the machine had several times more work than processors. It found none.
The mechanisms were still changing, so the runs are of several commits between `dea8946a` and `a4621224`, and the real processes' are of the earlier ones.

## In the simulation

The stories were drawn for this try, and are not kept. The usual checks judged them.

| Stories | Played | Passed |
|---|---:|---:|
| Outages of up to 200 s, on four protocols, newest first or roaming, beside a source that dies or reboots. Two of a changed rule, an import, a new edge, a blackout and an edge's fault come while parked or catching up | 76 | 76 |
| Three clocks step around a failover or a blackout | 40 | 40 |
| The same with two gateways, one of which no rule reads, and steps within outages | 30 | 29 |
| Outages of up to 260 s, with long windows, a gate that changes meanwhile, a second outage, and up to three edges' faults at the return | 24 | 18 |
| A storm's and lone windows' ends, while the farm's leader, a machine of headquarters and a gateway fail | 20 | 20 |

Neither kind of failure is new: one story of each failed alike at `9222cdb8`, before these changes.

- **One alert was 0.5 s late.** Its gateway sent once a second, and its clock stepped back 4 s, 1.4 s after an edge was killed. The cause was not looked for.
- **Six silences were "missed".** Their key had a switch and a periodic sensor. In the story that was cut down, with no fault of an edge, the outage began at 10.1 s, and `silent for 10s` was dated 21.0 s where the check wants 20.4 s.
  That fits a restatement at the next whole second, which [counts as heard](../docs/stages.md), and which the check doesn't know. The other five were not cut down. Their outages too began 0.1 to 0.2 s past a second.

## On real processes

Ten farms had eight turbines with the same values, and ten rules: limits, holds, gates, windows, a silence, and one across turbines.
One turbine was never cut off, so its alerts were the right answer for the others. Five were away for 80 s, of which one put live data ahead of whatever backlog was left after 0.5 s. One was away for 12 s, and one never came back.

The faults were: none; a kill while parked and a freeze while catching up, also with one processor an edge; two imports and a new rule; a blackout 2 s after the return; three faults of the link's machine at headquarters;
a crawling edge of three, of four, and beside a killed one; and a crawling machine of headquarters. The logs show work being given up in the last three.

Each returning turbine had the same alerts, with the same times. Their ends differed only on the turbine that had one dip of its own, and as that explains. None stayed provisional.
The plain limit's records, and all partial ones, had every acknowledged sample of their turbine's streams within 30 s. The script broke off before the end of that check in the run with imports.
The turbine that never came back had partial records that said `source_silent`, from its last sample on.

The audit played `blackout`, `starved`, `two` and `mixed` with seed 4102. Besides lateness, it had 13 `false-reason`, all in `blackout`.
The six that it printed list `farm_down` until 4.2 s after a restart, where it allows 3 s. The reason was true: the edges took 4.9 s to have a leader.

## Wrong guesses, from reading

| Guess | Why not |
|---|---|
| A waiting task's waiver runs ahead, so a successor skips the backlog | It goes back once a span is spared, and the ledger replaces waivers |
| A fetched derived input has no range, so a task rests too soon | Such a task never rests |
| A leap passes over a caveat | It notes them |

## Not tried

Outages of over five minutes, a disk budget or a lost disk while parked, rounds to a headquarters of 0.5.0, and a class that the scheduler starves under a lasting overload. That last was only read.

## A second try, at `ff7ef83b`

This was of [lulls and still switches](lulls.md), resends that feeds don't get, a dropped edge's doubts, the work on [catching up](catching-up.md), and reused buffers.
It found no fault in those. Its one lead, a hole that a parked frontier began 1 ms late, was [an older bug](bugs/shared-by-order.md).

Three real edges had three turbines, a script on line protocol, and up to ten rules. Its faults were single samples, pulses of 20 ms, holds, gates, means and silences, at random times.

| Run | Alerts due | Confirmed | Withdrawn besides |
|---|--:|--:|--:|
| Two edges are killed, each at about a spike, and a rule is added | 105 | 105 | 0 |
| The same, with switches that report on change, and `silent` rules on the same sensors | 138 | 138 | 0 |
| Two gateways are away for 45 s, and one then sends live samples first. Two edges freeze, and one is killed | 108 | 108 | 6 |
| Three clocks step back 15 s, just before and while an edge is frozen | 84 | 84 | 5 |

In the first two, a limit's alert took 5 to 39 ms, or up to 615 ms at a kill. So no lull held one. The last two don't show whether an alert that was withdrawn had ever been confirmed.
The rule's own input was read back from 196 pictures of the second and third, and all 125,326 samples were as sent. Every picture was partial, as the script sent only some sensors.
The first run's script was wrong about 33 more alerts: it had no such switch, and expected a gated alert to clear while its gate was shut.

Of the codec, 1,912 random blocks had the same bytes in a used room as in a new one, and came back whole, with damaged blocks decoded between them.

| Guess, from reading | Why not |
|---|---|
| The range of a group's second channel, which is for silence, replaces that of its first in a lull | A test of silence never rests, so it gives no range |
| Two copies of a sample are both logged first, and each is then dropped as the other's resend | An entry is logged and fed in one turn of its turbine |
| A late change no longer has its span carried | Only spans that lie wholly before it are spared. A rule that was added after the third run's kill found each switch's late value |

**Not tried:** MQTT, batch gateways on real processes, a window's end timed to a takeover, and an edge that is cut off and not frozen.

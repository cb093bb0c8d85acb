# Right answers on starved machines

## The problem

Nineteen full-size `chaos` runs on overloaded machines gave one clean run, and seven with a wrong answer: missed or invented farm-total alerts, false `silent` alerts,
an alert whose saved steps gave another value, `seal_mismatch`, and untrue `copies_lost`. The guess was one cause, that rules wait a fixed time for input.
Running the same seeds again on 4 to 8 cores, and reading the gateways' logs, showed six causes. The guess was one of them, and not the worst.

| Seeds | Cause | Fix |
|---|---|---|
| 805, 809 | **The replay after a blackout collapsed.** 90 gateways sent two minutes each at once, and acknowledgements queued behind the data. After 3 s without one, a gateway moved and began again: some 450 moves in 70 s, with gateways 80 s behind and 2.8 GB in an edge | A replay may run only 2 s and 256 kB ahead of its acknowledgements |
| 805, 809 | The farm took its own queues for a source's silence, and left out every source that was 20 s behind the clock | Pulses, and lag measured from the median source |
| 805 | A total's `change` was unknown for 5 s whenever one of 90 turbines came or went. This needs no overload: the moment of a gateway's return decided whether a trip was seen | [stages.md](stages.md) |
| 809 | A task that replayed after the blackout sealed an alert from 88 turbines, where the one that raised it had read 90 | The alert carries its own skips |
| 802, 805 | A gateway came back, and the new seal reached headquarters before its last second of samples | A difference waits while a cause's silence is open |
| 800 | A dead turbine's span between the restart and the first view was "lost", though the farm had taken nothing then | A farm that starts afresh has watched since it started |

## Pacing a replay

| Option | Result |
|---|---|
| Wait up to 200 ms while 4 MB is queued for any peer (the first design) | It doesn't see what is in sockets or with the holder. On six cores: 906 MiB in an edge, lone alerts up to 11.6 s late |
| **A window on unacknowledged batches, for old batches only** | On the same cores and story: no gateway moved, 551 MiB, 9.6 s. The window is in seconds of data, so all turbines advance together, which rules across turbines need |
| Resume 45 s back, and recall the rest on demand | Not built. Any rule with a window of a minute recalls all of it anyway, and later |

On eight busy cores a restarted farm still took 15 to 18 s to catch up, against a limit of 16. That was put down to the processors, and the horizon's 7.5% was cut to a third.
But with cores to spare it took as long, at a steady nine times real time: the window waited for acknowledgements that were in no hurry. A replay's now leave within 25 ms,
and it goes to the holders a second at a time. No run compared the two on equal cores.

## Telling silence from delay

A primary can't tell a source that has stopped from a batch that is waiting in another edge's queue.

| Option | Verdict |
|---|---|
| A longer fixed wait | Every rule across turbines is that much later whenever a turbine dies, and a slower machine outlasts any wait |
| Ask every edge before declaring | Calls have their own connection, so the answer overtakes the batches. Some 400 calls a second for one dead turbine |
| Flag an edge as strained above a threshold | A farm that is always a little strained would never see a silence |
| **Pulses behind the batches** | Chosen. Silence is counted in the time that the slowest lane has carried, so it runs late by just the lane's delay |

Pulses say nothing of the gateway's own path. The starved simulation then found three more cases there. A gateway now says in its hello how far its batches go.
A sample that comes after the rule went on still counts as heard. The wait grows with the time for which the farm was unsettled.
The first version of the hello's fix believed a paused edge's stale greeting for 20 s, and made a true `silent` alert 15 s late.

## A second look, not built

A rule across turbines goes on without a gateway that is cut off, and doesn't judge that span again when the gateway replays. Judging it again needs every stream
that such an alert would save to be held for two minutes whenever any turbine falls silent: about 1.6 GB for a whole farm. The hold must stay all but empty with a dead turbine,
so this stays a stated limit. Seed 41861 is a case of it, and the simulation's check was changed to say so.

## Alerts before bulk work

In a storm on six cores, 16% of the time went to copying the cut out, and up to 21% to encoding. In a failover, 22% went to replays, among which a plain limit replayed 30 s and waited its turn.
Bulk work now stands aside for up to 1.5 s, and a limit with no open episode replays 3 s through fetches of its own.

| Slowest alert | Before, s | After, s |
|---|---|---|
| Two storms on six cores, two seeds, builds side by side | 1.76, 1.77 | 0.92, 1.40 |
| Four failovers on eight cores, one run each | 1.12 | 0.95 |

## Mistakes in the measuring

- Two runs' "lateness" was the recorder, which stopped all its feeds for 0.8 s to grow a slice.
- Checking a run takes about 500 CPU-seconds. With checks at low priority and the next runs started at once, six farms piled up on 16 cores.
  That was useless for timing, but it found a restarted edge showing a saved alert as still collecting, for the two seconds before its ledger caught up.

## Afterwards

| Seeds | Conditions | Result |
|---|---|---|
| 1001 to 1012 | Two to six farms on 16 cores of a busy machine, with the fixes coming in | 1002 was clean, and the rest had late alerts. No alert was missed or invented. 1005, 1006 and 1012 each had one other breach |
| 1021 to 1027, 1031, 1032 | One farm on 16 cores, with every fix but the last | Six were clean. 1024 and 1027 had part of a storm late, the second while tests shared its cores. 1026 called 0.1 s `copies_lost` |

In 1026 a restarted edge counted itself as watching only once it had read its disk, 0.2 s after it started. It now counts from its start; no full-size run has followed that change.
Why 1024's last alerts took a second longer than the rest to reach headquarters is not known. Separate machines could not be had for these runs.

## Twenty clean seeds

Running the three failed seeds' stories again, and reading each late alert's own times, showed that none of the lateness was the farm's processors.

| Seed | What it showed | Fix |
|---|---|---|
| 1027 | The recorder stood still for 1.1 s. 1024's late storm looked the same | [late-alerts.md](late-alerts.md), part 4 |
| 1024 | A source fell silent 1 s after a blackout, while its gateway was resending. Its last batch was old, so it looked like a replay that had broken off, and got 20 s. The `silent` alert was 12.7 s late | A ping or a close with every batch acknowledged ends a replay. One that breaks off gets 10 s |
| 4320 | As 1026: `copies_lost` for 3 ms after a blackout. But the blackout's recorded end was when the processes were spawned, 26 ms before that edge ran | The checker was wrong, and allows such a span to end within 250 ms |

A full run costs 6 cores for 7 minutes, and most of what fails is a coincidence of two faults. Two things found those faster:

- `--turbines 14` keeps every fault and runs six at once on 16 cores. One of 30 seeds failed, and showed the unnoticed fade of [late-alerts.md](late-alerts.md), part 5.
- Stories are plain data, so 400 seeds were searched for a storm inside a fade, a failover or a slow disk. Of the two that were run, 4233's storm took 1.24 s of its 1.3, which led to packing alerts smaller.

Then full-size runs on consecutive new seeds, all started together in rounds so that one run's check doesn't fall in another's story:

| Seeds | Build | Conditions | With a violation |
|---|---|---|---:|
| 5001, 5002 | `9f518b7` | Two at once on 16 cores | 0 |
| 5003, 5004 | `24fecb3` | The same | 0 |
| 5005 to 5016 | `fa06b10` | Four at once on 32 cores | 0 |
| 5017 to 5032, 5037 to 5040 | `ec858a2` | The same | 0 |
| 5101 to 5106 | `370f9bb` | Two at once on 16 cores | 0 |
| 5107 to 5120 | `277a0d0`; the last two `c4c3119` | Up to three at once on 24 cores | 0 |

The builds from `370f9bb` on differ only in the field protocols, which `chaos` doesn't use.
5033 to 5036 were cut short when the machine was shut down, and gave no result.

We had believed that a run needs 16 quiet cores. Eight are enough.

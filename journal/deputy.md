# A deputy for the link

## The problem

In `peak-failure`, lone pictures had a p99 of 3.4 to 3.7 s, against 0.45 s with no fault. A trace showed these in series after the leader's death:
detection (0.6 s), a handshake (0.65 s), a 55 kB hello and its Welcome (1.0 to 2.4 s), and the crossing (0.3 s). Headquarters (HQ) walked an hour of pieces for each Welcome.
The floor is 0.3 s if nothing waits for detection, and about 1.1 s if it does.

## Each step

These are the simulation's handover stories, in virtual time with no processor costs: ten windows end from 0.2 s before a power cut to 0.7 s after it.
Figures are the median and slowest picture, from one run each, or five for HQ's last three rows.

| Each row adds | The leader dies | The farm's HQ machine dies |
|---|---|---|
| Nothing | 1.57, 1.96 s | 2.10, 2.55 s |
| Spare connections with the link's rate | 1.98, 2.36, as another edge won the election | 1.42, 1.86 |
| Elections favour the deputy | 0.93, 1.32 | |
| Ends go before the Welcome (`link_copies = "never"`) | 0.33, 0.72 | 0.82, 1.26 |
| **Copies while a machine is late** (`late`, the default) | 0.30, 0.63 | 0.44, 0.89 |
| Copies always (`always`) | 0.30, 0.62 | 0.30, 0.30 to 0.35 |

The short hello, the Welcome of 40 s in place of an hour, and a long status going as bulk were not measured alone: those stories are too small to show them.

What copies cost, in `peak-failure --small`, with the runs of a seed side by side on three cores:

| Seed, and host | `link_copies` | Link, MB | Samples a CPU-second | Slowest of 42 pictures |
|---|---|---|---|---|
| 41003, busy | `never` | 7.98 | 259,000 | 1.48 s |
| | `late` | 7.87 | 260,000 | 1.61 s |
| 41002, starved, with late alerts in all three | `never` | 8.05 | 277,000 | 3.46 s |
| | `late` | 8.79 | 257,000 | 3.69 s |
| | `always` | 9.31 | 263,000 | 4.19 s |

So late copies cost nothing measurable unless machines are starved, and then 9% of the bytes. They did not shorten those runs' slowest picture.
They are the default for the 0.4 s that they gain when HQ's machine dies. No full-size run has compared the three.

## At full size

One run, seed 41001, on a shared host, before the gradual return and the source stages' part: p50 0.40 s, p90 0.88 s, **p99 1.71 s**, slowest 3.05 s. Of 681 pictures, 46 took over 1 s, so the goal is missed.
Five alerts were late. There was no false eviction or election, and the deputy stood in once for a leader that was only slow.

| Pictures | Took | Where that goes |
|---|---|---|
| Of other turbines, when any edge fails | Mostly 0.33 to 0.7 s | The crossing, and up to 0.2 s until the deputy stands in. It leads after 0.44 to 0.48 s, and has sent its hello 5 ms later |
| The slowest few at each edge's failure, whether or not it led | 1.0 to 1.7 s | By their share, the failed edge's own turbines. Not traced: 0.5 to 0.6 s until its lanes move, 0.1 s between tries of a pull, 0.3 s to cross, and the rest for gateways and cold feeds |
| When HQ's machine fails | 0.5 to 1.1 s | A round trip and 0.1 s until its answer is overdue, 0.3 s to cross, and the burst. HQ's own election, of 0.46 to 0.55 s, is hidden in that |
| One at each such failure | 1.8 to 2.0 s | Probably an end that went as a later alert's bulk, and so had no copy. Promoted pieces are now copied. Not measured again |
| After an edge's return | Up to 3.05 s | All its lanes came back cold |

## Options

| For | Option | Verdict |
|---|---|---|
| What the successor knows | A mirror of all that HQ has acknowledged | It lags by a round trip, so acknowledged samples would cross again. It also needs undoing after a restore. Not built |
| | **One time for each group whose window is ending: nothing later has been sent** | Chosen. It only ever holds samples back until the Welcome, and settles nothing. Each briefing is whole |
| Elections | Shorter timers | A trial gave 34 views for 28, and a worse p99 |
| | **The deputy asks every 20 ms from 0.45 s, and the others wait until 0.65 s** | Chosen. Votes are refused for as long as before |
| A failed edge's own turbines | Their standby sends the ends | Built since: see [standby](standby.md) |
| Late spans after a failover | Pass on which have been checked | Not built. They wait for the Welcome, behind the ends |

## What went wrong

- A deputy that had been frozen read an old briefing as it woke, and sent acknowledged samples again. A briefing now ends at a time of the deputy's own clock.
- With a 40 ms round trip, the leader had its acknowledgement before the deputy stood in. So a briefing holds for one round trip at most.
- A late span takes the following ones along, and those could be older than the shorter hello's times. They crossed again.
- Briefings paused for 2 s after a change of HQ machine, so the deputy stood in at the worst moment.

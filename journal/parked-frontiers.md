# A backlog is judged once

## The problem

When a gateway was cut off, its frontiers went on by the clock. All of its backlog then landed behind them, and every task that read it had a review.
A sample was decoded about nine times, and 27 to 35 times with `silent` on every sensor.

A trial had simply kept a quiet source's frontier where it was, unless a rule of silence or one across turbines read it. Real farms have `silent` on every sensor, so they would have gained nothing.
It also left records, coverage and waivers standing still.

## Options

| | Design | Why not, or why |
|---|---|---|
| A | One frontier, which waits | The trial. Any reader that must go on moves it for all |
| B | All go on, and a backlog is pushed to reviews that wait at the hole's start | Not built. It changes least, but a review can't rest, so each task does all its arithmetic |
| C | One feed with a trailing frontier, as hearings have | Not built. Whether an entry lies behind is decided among side effects, and would be needed for both |
| D | The feed goes on as before. A clone of it stays, and each task chooses between the two | **Chosen** |

In D, records, markers, watches and rules across turbines see no change, so `source_silent` is said when it was. The late span is still listed, with whom it spares.

- **Only a task that rests waits.** A mean can cross its limit as its window drains, and a message's last samples lie beyond the point up to which all sensors are whole.
  So the task's guard checks all that goes on ahead, and the first doubt sends it on. Giving those last samples to the parked frontier was dropped: their holes would have had to be taken back.
- **Live data first** needs nothing more. The guard checks it, and the parked frontier puts it off, for up to three minutes.
- **Hours.** A parked frontier has no time limit while its source is quiet, and does not grow. A task that waits gives the waiver and the coverage that it would have by the clock, so the logs keep nothing for it.
- **A lane that moves** loses its parked frontier, and its backlog is reviewed as before. So is one that comes out of order, or stalls for 3 s by its gateway's doing.
- **Silence** goes by arrival, so a backlog is no news to it. Such a task needs no parked frontier, only the word that no hearing behind its own has changed.

## What else made reviews

Each of these alone had every test of silence read all of a backlog again. None showed in the simulation, only in a log of doubts on real processes.

| Cause | Change |
|---|---|
| Each message of a backlog brings a Replay notice for every switch, which was listed as late up to the present | With no Doubt near it, it is no news |
| A switch's change is late up to the present | One that goes by the same signs of life as the last changes no hearing |
| Even on a calm day, a change often lands just behind its frontier | It can't matter while the key's periodic sensors are heard |
| A batch gateway's first message is a resend, and other suspects kept it from being sifted | It is sifted first |

A property test found two wrong guesses. A sign of life can close a pause behind the frontier. And a change on a whole second takes the place of a restatement, which may have been heard.

## Counts

`TestWhatABacklogsSampleCosts` has one line protocol gateway, and counts what a backlog adds to the same time of live samples. Trends are in it, and are about half of what is left after ten minutes.

| Decodes; bytes read, for each sample | A minute | With `silent` | Ten minutes | With `silent` |
|---|---|---|---|---|
| Before | 6.9; 19 | 27.5; 122 | 9.9; 30 | 35.1; 169 |
| Parked, and with [one pass](reading-the-past.md) | 6.8; 31 | 8.0; 54 | 7.9; 23 | 8.0; 25 |
| Timings from decoded cells, and no sifting near the frontier | 2.5; 10 | 2.7; 12 | 5.0; 21 | 5.0; 22 |

## The gate

Equal shares of bytes left the fastest turbines to catch up alone, one message to each answer. Shares now go by seconds of backlog.
In virtual time, with two of 30 gateways ten times as fast, the last caught up in 8.3 s, from 11.6. The processor alone needs 5.7.

## Real processes

These are single, unchecked runs of a shorter `backlog` on three edges, with a minute's outage. The edges, headquarters and the generator shared six or seven cores of a busy virtual machine, where a live sample cost about 2.3 µs.
Later rows also have the scheduler and one pass, which were built meanwhile. So only the second row gives a change's own gain. Leaps, and the sorting of queued runs, were not measured alone.

| 30 turbines, six cores | Last alert | Caught up | Edges' CPU-seconds in 45 s | Largest edge |
|---|--:|--:|--:|--:|
| Before | 39.0 s | 38.1 s | 166 | 1,550 MB |
| Parked frontiers alone | 32.2 s | 32.1 s | 144 | 2,112 MB |
| All but the sifting of resends and of dated changes | 18.9 s | 25.1 s | 138 | 1,687 MB |
| As it is | 23.6 s | 28.0 s | 148 | 1,712 MB |

| With the example rules | Last alert | Caught up | Largest edge |
|---|--:|--:|--:|
| Before, 24 turbines | 43.4 s | Not in 47 s | 1,671 MB |
| Parked frontiers and leaps, 24 turbines | 45.7 s | Not in 47 s | 1,513 MB |
| With one pass and the gate's shares, 20 turbines on edges of two cores | 43.3 s | 39.1 s | 1,858 MB |
| Then with Replay notices and late switches | 34.3 s | 32.1 s | 1,862 MB |
| As it is | 35.1 s | 33.1 s | 1,732 MB |

The last row but one of each table also had reports up to a second apart while the farm was far behind. That broke a test of reports, and was not kept.
Without it, carries took 10.8 CPU-seconds in place of 4.5, and both runs were slower, so fewer carries are the next thing to try. The last two changes to sifting and sparing show no gain of their own in these runs.

## What is left

[catching-up](catching-up.md) follows on from this.

The goals of 6 s, and of 1.5 GiB, are missed by far on these cores. Neither `backlog` nor `long-backlog` was run at full size.

- Parsing and logging are about a quarter of the edges' time while they catch up. Fetches, snapshots, the collector, tasks and feeds have about a tenth each.
- A task that can't rest never waits. That is each with `minus`, `difference from` or `stuck`: about a third of the example rules.
- Silence alerts save all of a turbine, so the first 40 s of its backlog are pulled while the rest comes in. The uplink and the ledger work through each report's slice of that.
- The log keeps up to 512 MB of a backlog in memory, and a task that is awake queues up to 40 s of its faster inputs.
- Sending live data first was tested in virtual time only.
- A late sign of life has a switch heard for up to a second after it came. A silence of a whole turbine can so be dated that much later than the simulation's check allows. It was so before.

# The edge's hot path

## The problem

The goals are 5 M samples for each CPU-second of the edges with a rolling mean on every sensor, and 16 M with one rule, with two copies and TLS.
At 16 M an edge has 56 ms of CPU for each second's 900,000 samples.

## The layout of samples

A run is a table of one kind's sensors, row after row, in the bytes that the gateway sent. An edge checks it once, at ingest, and from then on copies it
between sockets and slices it by time. It never looks at a value that no rule reads. A shard's ring holds slices of the frames as they arrived, and
a span is gathered by kind only when something asks for it. A ring for each sensor would have cost 90,000 appends for each 100 ms of a farm, against 3,060. It was not built.

That worked so well that samples hardly matter: the first build's edges used 2.3 to 2.8 cores a farm whether it sent 1.8 M samples a second or 9 M.

## The bottleneck was waking up

In the first profile of the one-rule load, cryptography, copying and the stages were each a few percent. 20% was Go's monitor thread and 16% its scheduler.
An ordinary system call in an idle process wakes the monitor, which then polls every 20 µs for a while. And a batch that rules read went to up to nine primaries,
each of which pushed it on: 18 wake-ups for one batch.

Each row is one run on an 8-core virtual machine, in millions of samples a CPU-second. The machines differ by more than the designs do, so compare only within a column.

| Design | `ingest`, machine A | `ingest`, machine B | `ingest-one-rule` | `storm` (500 rules), cores |
|---|---:|---:|---:|---:|
| System calls that the scheduler isn't told of, one for each frame; all heartbeats on the same beat | 3.18 | 4.98 | 10.4 | 2.50 |
| And every message waits for a shared 10 ms step | 3.90 | 6.18 | 11.9 | 2.13 |
| Instead, all of a turbine's primaries on the edge that runs its rules | 5.28 | 7.71 | 12.1 | 1.49 |
| **Instead, only the input of slow rules waits, for a shared 25 ms step** | 4.27 | 6.11 | 12.2 | 2.12 |

Before the first row, `ingest-one-rule` gave 5.9 on machine A, and 7.5 to 8.5 on a loaded 32-core one.

Putting a turbine's primaries together is the cheapest, and lost for two reasons. Whole turbines balance worse than shards: the fullest edge took 1,127 and 1,149 MiB,
over the limit of 1 GiB, against about 850. And one machine's death would move all of a turbine's streams and its rules at once.
The 10 ms step doubled the latency of limits on raw samples, and its fullest edge took 1,030 MiB. The chosen design leaves those limits alone, and delays by 25 ms
only rules that take a second or more to fire anyway. Both losers are in experiments/placement.

## What is left

The one-rule goal of 16 M is missed. The profile is flat: 21% scheduler, 26% reading peers' frames, 17% writing them, 16% the gateways' connections, 3% sweeping history,
and 7% in `memmove` across all of those. Next to try:

- Send slow rules' input on the 100 ms heartbeat, which would remove most of the remaining wake-ups but add up to 0.1 s to their alerts.
- Write a frame from the goroutine that made it, without waking the connection's own.
- Let the gateway's edge push straight to the task's. That saves a hop, but markers would no longer follow the data on one channel.

The cost does grow with rules: a farm takes about 0.75 of a core with one rule at 9 M samples a second, and 1.5 to 2.1 with 500 rules at 1.8 M. Most of that
is again messages, since with 500 rules nearly every shard has a reader. The stages themselves were under a tenth of it.

## Wrong guesses

- That TLS would matter. AES-GCM is 6%.
- That an encoding storm would be spread thinly over ten edges and so be harmless. See journal/scheduler.md.

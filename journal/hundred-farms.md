# Headquarters for 100 farms

`BenchmarkStormsEverywhere` in `internal/hq` has 100 farms each send 6,030 alerts, and then 9 to 10 MB of pieces at a link's rate, to one machine. Another farm has lone alerts meanwhile.
The links are pipes in the same process, so TLS and the satellite protocol are not counted. Memory is what Go holds, without Pebble's cache of up to 256 MiB.

Runs were on eight cores of a 32-core AMD EPYC virtual machine that others were using heavily, so the process got four to seven of them. Times are pessimistic, and small differences mean nothing.
Five runs were stopped with no figures: three during spells with a load average of 150 to 320, and two before the fixes below.

## The limit

The storms are 800 M samples, and decoding takes about 115 ns each here: 92 core-seconds. Checking the alerts' values decodes the first half again, for 53 more.
The links bring it all in 19 s, so eight cores cannot keep up. Headquarters has to fall behind gracefully, and a lone alert must not notice.

## What was wrong

Everything that arrived was started at once. Batches queued for the ledger until their 15 s ran out, which ends a farm's connection. Each farm could have 4,096 goroutines, and 32 MiB waiting.

## What changed

- One fair queue for processors, and one for the bytes of pieces in flight. Small work has groups of its own, and farms take turns within a group. A write's time limit starts after its turn.
- A farm has 1 MiB being handled and 2 MiB in its connection, where alerts overtake pieces. Beyond that the farm is asked for urgent messages only.
- The pieces of all farms share ledger entries, with no timer: a batch fills only while three are under way.
- Each farm's alerts have their own judge.

Those four went in together, so their separate gains are not known.

| Build | Pieces | Farms dropped | Slowest lone verdict | Peak MiB | All complete | Load average |
|---|---|---|---|---|---|---|
| Before, with no values to check | 30 s | 97 | 2.8 s | 4,142 | never | 50 |
| Before | 30 s | 100 | 1.8 s | 3,252 | never | 59 |
| The four changes | 30 s | 0 | 1.09 s | 3,754 | 177 s | 71 |
| Alerts stored by cause, and batches keep a processor | 30 s | 0 | 0.44 s | 3,180 | 70 s | 81 |
| The judge's fix, and collecting at 40%: two runs that shared the same eight cores by mistake | 30 s | 0, 0 | 0.85 s, 1.63 s | 1,906, 1,913 | 154 s, 149 s | 100 |
| The same, alone | 2 s | 0 | 0.42 s | 2,132 | 126 s | 42 |

## What we guessed wrong

**Alerts were stored in order of time,** which suits the index. But each batch then had a few alerts of every turbine, and the judge decoded the same causes again for each batch: 470 core-seconds.
Stored by rule and turbine it took 53. The benchmark's first piece was also made to end at the alerts, as real ones do, which accounts for about half of that ratio.

**Leaving one processor free was not enough.** Storms' alerts were stored at about 4,000 a second, while pieces flowed. Presumably the collector takes the free processor, and each step of a commit then waits behind a decoder.
A quarter is now left free, and a batch of alerts keeps its turn until it is stored.

**The judge considered every open alert once a second** while any piece arrived. With 20 farms that was 0.4 cores, and it grows with the backlog. A block that is still stalled now wakes only the alerts that it can affect.

**Memory is mostly the open alerts,** at roughly 1.3 kB each, which Go's default doubles. Collecting at 40% is what brought 3.2 GiB down to 1.9. Keeping only a key for an alert that is waiting would do more, and was not tried.

## Downloads

39 M samples are 8.5 GB of JSON lines. Decoding takes 4.4 core-seconds, and one goroutine needs about 4 s to write that much to loopback here.

| | Seconds | Load average |
|---|---|---|
| Before: one goroutine formats and writes | 19.1 | 94 |
| Several sensors are formatted at once, with only about 2.5 cores to be had | 16.4 | 120 |
| A row's number and time are formatted once for all sensors: 410 down to 140 ns a sample | 6.6, 6.9, 7.2, 7.9 | 77 to 110 |
| The binary format, for comparison | 4.1 | 120 |

The goal of 5 s was not reached on this machine. The work is now 11 core-seconds on four cores, beside the writing, so a quiet one may reach it.

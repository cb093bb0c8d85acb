# MQTT and line protocol

**Problem.** Neither numbers a sensor's samples or says when a span is complete. The farm needs both, and an acknowledgement must still mean two copies.

## One sequencer a turbine, which numbers when it seals

Samples wait unnumbered, in time order, until the watermark passes. So reordering between messages costs nothing, and numbers are nearly a function of time.
Loss is judged against a smoothed grid rather than the last sample. Judged by single gaps, jitter of 30% gives 1.6 steps, which rounds to a loss.

The wait for a laggard runs on a clock that stops while the source is silent. A bound in sample time was rejected on paper: a backlog sent one sensor at
a time would make every sensor but the first late. After 3 s of silence the last samples are sealed anyway, since a turbine that dies at the anomaly
is the case that matters most.

A late change of a report-on-change sensor is never refused, because the old value would then be restated for ever. It gets the next free farm time,
and its offset keeps its source time.

## Acknowledging before sealing

Telegraf sends one request at a time. If an answer waited for the seal, and the seal for the next request, each request would take the whole lateness.
So unsealed samples go to the holders as notes, and each sealed batch carries every sensor's last number. Both are runs, so there is no new format.
Notes outlive their use by 3 s, since a dying home may leave some shards a few batches behind.

On real processes (3 edges, 4 turbines, line protocol and Eclipse Tahu's JavaScript client), one edge was killed and later another paused within an
alert's window. All 8 streams had 601 of 601 samples, in one incarnation. The slowest request took 0.71 s, and none failed.

A new home starts only when a message comes. At first the edge that took a source's last message sent an empty one 3 s later. That left a hole: if that edge
was itself the home, and died within 3 s of the source, acknowledged samples stayed in the notes until the source returned.
A new home can't simply open all its turbines, since that would end the sessions of gateways on the batch protocol. So each holder of notes now sends the
empty message when it has unsealed samples that haven't changed for a second. On real processes, one edge of three took every message for nine turbines, and was
killed straight after the last, which had a spike that couldn't yet be sealed. All nine alerts were raised, the one that we timed after 4.1 s.

## When the notes are lost

Runs on real processes that lost two edges at once showed acknowledged samples listed as `source_silent`, and one false `silent` alert. From the code, we found three ways there:

- The notes died with their holders, and the new home sealed over the unsealed samples' span as if nothing had come.
- One shard lost both holders, so the farm's position was a former holder's, 24 s old. The home called the jump a silence, and holders take a gap with both sides shown as the source's word.
- A former holder still had old notes. The home carried on from them, and restated a report-on-change value that had since changed.

A holder now says whether its notes are the latest, and if not, until when nobody was watching. The home steps over that span without giving a reason, which
already read as `copies_lost`, so the holders' messages didn't change. Only a periodic sample ends the doubt, since a birth can carry a change from an hour before.
Of outdated notes it keeps the samples, but not the numbers or last values.

The first fix still left 3 s of wrong reasons on real processes. When one shard had lost both holders, the home went back to its oldest note and sealed that span again,
but a note has only what was unsealed at the time. That could also undo a change of a report-on-change sensor, in a snapshot called complete. It now starts from the shards that kept a holder.

We didn't put last values on disk. A stored value is safe only if every later change reached the disk before its acknowledgement, on enough machines that a reader
can't miss it. That would put a sync in front of each answer, and Telegraf's next samples would wait behind it. This was judged on paper, not measured.
Sparkplug nodes are asked for a rebirth instead, and other gateways must repeat their values.

Headquarters had called a report-on-change stream whole if it had a value at the window's start, while `verify` wanted one every 6 s. `verify` was right:
once restating stops, a change can be missing. Both now use `picture.RestateWithin`.

## A gateway that the farm holds up

Every earlier story sent a moment's samples in one request. We then drew 300 [failures of edges](last-values.md#edges-that-return-and-a-farm-with-no-quorum) with gateways that send three,
each after the answer to the last. The wait for a laggard took the farm's own delays for the source's. These count turbines, of 1,800:

| | Acknowledged samples listed as `sequence_gap`, with none refused | Samples refused as `late` |
|---|---:|---:|
| Before | 57 | 747 |
| The wait stops while the home is away, or has had no acknowledgement for 0.5 s | 0 | 601 |
| It also leaves out the time before one resend | 0 | 499 |

The acknowledged ones were sealed over by a home that was cut off, whose copy then hid its successor's.
In 3 of the 300 draws, refused samples made an alert late.

The rest had one cause. A gateway that spends seconds on a dead edge looks like one that has stopped, so the home sealed a moment of which it had a third.
We first left that, because a longer wait would delay the alerts of every turbine that dies at its anomaly. But the home knows when an edge is down, and need wait only then.
So while one is, and for 15 s after, its clock runs no faster than the source's own times, and a stopped gateway gets 15 s (the shipped Telegraf settings time out in 10).
A dead sensor is still given up after a second, because the others' times move on.

| Turbines with samples refused as `late` | Before | After |
|---|---:|---:|
| 120 draws, of 720 | 189 | 2 |
| 300 new draws, of 1,800 | 432 | 0 |

Both that are left had three of five edges away, and were not traced. Keeping a late sample under a shifted time, as a late change is kept, was not built: a periodic sample's time must be the one sent.

## A clock that is behind looks like a backlog

There is no round trip to measure. A clock that is ahead is plain at once, if most sensors agree. One that is behind is believed only when the samples'
age holds for 3 s, since a backlog shrinks. If they were older meanwhile, the 3 s start again once, since a backlog that grew passes the same age as it shrinks.
That was not enough: [a check](audit.md#a-fourth-independent-check) met an MQTT gateway that resent its ten unanswered messages every 2 s, so that each round had one of the same age.
Its times were moved by 3.9 s, and three alerts were repeated. We had mended the shape of one backlog, where the cause was that a resend's age says nothing of a clock.
Messages that the farm has had before are now no evidence, and the 3 s start again while the farm gets no second copy.
That has a price. A clock that steps back, with constant values or just after a failover, looks the same: it can stay wrong, and the whole step is dropped and not 3 s.
So we tried counting resends unless the gateway had gone back to older ones (`c5270b7`). That mended the step, but the MQTT gateway's clock was moved again, in 1 run of 9 against none of 21, and we took it out.
A right clock on a failing farm is the commoner case. Ignoring resends only while an edge is down is the next thing to try.
A backlog replayed at exactly its own pace would still fool this. After a step back, those 3 s are refused,
and the gap declared. To tell them from resends, which are acknowledged, the sequencer keeps 16 s of fingerprints.

## Libraries

A broker library would bring routing, sessions and retained messages, none of which an edge wants, and the PUBACK must wait for the second copy. So the server
is a small loop over Eclipse Paho's two packet codecs. Sparkplug is read with `protowire`: eleven fields of a metric, and no object for each.
Neither Debian nor conda-forge has Telegraf, so line protocol is tested with InfluxDB's Go client, and the shipped configuration has not been run.

## Bugs that tests found

- When no second copy came, the home closed its session. The gateway's resend then reached a new home, was dropped as a duplicate, needed no batch, and was
  acknowledged. Now a home keeps its session, and a new one acknowledges nothing until the holders have answered it once.
- Correcting a clock 3 hours behind declared 108,000 lost samples, because loss was judged in farm time.
- A long backlog pushed a birth's sample out of the fingerprints, and its repeat was refused as late.

## Cost

The goal is 1 M samples a CPU-second. These are millions, for one reference turbine, from `go test -bench . -cpu 2 ./internal/ingest/influx ./internal/ingest/mqtt`.
The process is the client, the receiving edge and the home together, with a stand-in for the engine. The machine (AMD EPYC, 32 cores) had a load average
of 110 to 170 from other work, so every wake-up found cold caches. Two runs:

| | 100 ms a message (1,990 samples) | 1 s a message |
|---|---|---|
| Line protocol, a line a row | 0.54 to 0.68 | 1.48 to 1.75 |
| Line protocol, a line a sample | 0.46 to 0.52 | 0.87 to 0.89 |
| MQTT, JSON | 0.57 to 0.63 | 1.29 to 1.44 |
| Sparkplug B | 0.59 to 0.64 | 1.44 to 1.56 |

So under that load the goal is met only with the larger batches, and not with a line a sample. The first version gave 0.40 to 0.54 on 100 ms messages.
We expected parsing to dominate, but the profile was flat and led by cache misses. Predicting the next name from the last, pooling buffers and
keeping fingerprints by time instead of by sensor gained about a quarter together, which is not far above the noise of these runs.

### The edges' own share

Those figures have the client in them, and no engine. So we also sent line protocol from other processes to three real edges, for 18 reference turbines
in 100 ms messages (358,000 samples/s), and read the edges' CPU time over 10 s. There were no rules, and idle edges used 0.08 cores between them.
The load average was 43 to 53. Builds ran alternately, twice each. In millions of samples a CPU-second:

| | A line a row | A line a sample |
|---|---|---|
| Before | 0.43 to 0.48 | 0.38 |
| Request buffers reused, a shared time parsed once, and unsealed samples sent with the last sealed batch | 0.42 to 0.46 | 0.40 to 0.41 |

**The goal is missed by a factor of two or more.** We had guessed that the client hid a passing figure, but making the second copy costs more than the client did.
With a line a sample, the profile gives 25% to parsing, 15% to the sequencer, 23% to the farm's own messages, 14% to the scheduler, and 15% to HTTP and TLS.
No part is large enough to close the gap alone. The first two changes were kept. The third halves the batches, but showed no gain and complicates `flush`, so it was dropped.

### A whole farm

`windsnap bench field` now makes that measurement repeatable, on ten edges and 90 turbines with the gearbox rule. On ten edges, each message had gone to nine holders
at once, as two batches. Only the two holders of the note answered at once, so the hurry bought little.

- A live message's batch and its acknowledgements now wait for the 25 ms step that all turbines share. The slowest answer stayed near 0.1 s. A backlog still goes at once.
- The unsealed samples go with the last sealed batch after all, and `flush` was rewritten around that.
- Buffers that grew anew for each message are kept: a line's fields, the frame to the home, and each sensor's pending samples.
  Paho copied an MQTT payload several times, so it now gets only the packet's head.

In millions of samples a CPU-second, with 100 ms messages. The first two columns are three runs each, in turn, on 32 cores beside three other farms. The last is one run
on six cores of a machine with a load average of 70 to 90, where the old build gave 0.45 with a line a row.

| | Before | With the step, and the changes of [hot-path.md](hot-path.md) | With one batch and fewer copies too |
|---|---|---|---|
| Line protocol, a line a row | 0.44, 0.44, 0.43 | 0.59, 0.64, 0.52 | 0.69 |
| Line protocol, a line a sample | 0.39, 0.40, 0.37 | 0.49, 0.54, 0.45 | 0.57 |
| MQTT, JSON | 0.43, 0.44, 0.41 | 0.65, 0.61, 0.60 | 0.71 |
| Sparkplug B | 0.46, 0.46, 0.44 | 0.56, 0.69, 0.61 | 0.78 |

We expected messages of 500 ms to pass easily, and they gave only 0.69 to 0.89. A sensor had room for a sixth of a second, and allocated the rest for every message.
Keeping that room took a line a row from 0.84 to 0.96. A line a sample stayed at 0.69, in a run whose gateways fell 10 s behind while the load average passed 180.

With 1 s messages, one run each on the busy machine gave 1.02 for a line a row, 1.02 for JSON and 1.05 for Sparkplug. A 100 Hz turbine's second at a line a sample is over the
4 MiB limit. So under that load, the goal was just met with 1 s messages, and missed with 100 ms ones and with a line a sample. The last two sets of runs measured 10 s after only 12 s of warm-up,
so they include the holders' asking for history that doesn't exist yet.

At 100 ms, decoding is 22% of the profile and the sequencer 18%. The rest is HTTP or MQTT, the hop to the home, the two copies and the runtime.

### At the goal with 100 ms messages, without a margin

Much of the miss was the load. On a quiet 32-core machine, with three or four farms side by side, the same build gave 0.94 to 0.98 with a line a row, 0.90 to 0.94 with JSON and 1.01 to 1.06 with Sparkplug.
Putting the timers on one beat changed that by 1% or less, since these farms' acknowledgements need the 25 ms step. Four changes followed:

- jsonparser finds the end of an object before it enters it, so each sample was scanned three times, which was 12% of the profile. A small scanner now enters records and `values` directly, and leaves the rest to jsonparser.
- A decimal of up to 15 digits is read with one exact division.
- MQTT packets of 4 to 256 KiB reuse their buffers.
- A turbine's sensors, and their room for pending samples, are each one allocation.

Three runs each, in turn, with the three formats side by side. The first "before" run was on a host that kept the machine waiting.

| | Before | After |
|---|---|---|
| Line protocol, a line a row | 0.88, 0.97, 0.95 | 1.07, 1.02, 1.09 |
| MQTT, JSON | 0.87, 0.93, 0.92 | 1.14, 1.10, 1.17 |
| Sparkplug B | 0.97, 1.06, 1.03 | 1.08, 1.04, 1.10 |

We did not measure each change by itself. On a later, slower host, with `ingest` beside them, the finished build gave 0.97, 0.97 and 1.04 with a line a row, 1.04, 1.01 and 1.13 with JSON,
and 1.00, 0.97 and 1.07 with Sparkplug. The old build gave 0.79 to 0.97 there. **So only JSON has met the goal in every run.** The other two are within 4% of it when they miss.
In between, the change that keeps report-on-change values through the loss of both copies took the fullest edge from 391 to 572 MiB with a line a row.

Placing a sample is 6% of the profile, most of it on one instruction that copies a point just written. We took that for a failed store forwarding, and copied field by field.
The share stayed at 6%, so it is a cache miss, and the change was dropped.
Letting each pair of edges send on alternate steps would halve their frames. It was not built: an answer could then take 75 ms of the client's 100.

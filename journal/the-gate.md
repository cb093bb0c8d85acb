# A catch-up is short of processors, and not of turns

## The problem

`backlog` took 18 to 26 s to catch up, where the limit is 3 to 4. The suspects were the gate, which waited for the slowest edge after each helping, and a line gateway's 120 round trips.

Unless it says full size, a run here has three edges of two cores, and is single and unchecked. Its host withheld 15 to 35% of the processors, so **none of its times is a result.**
Throwaway timers gave each part of a round trip ([experiments/round-trips](../experiments/round-trips)).

## Busy, or waiting?

Busy. At full size on 16 to 18 steady cores, which the generator shared, 7 to 8% of the time was idle. Batch and Sparkplug gateways had caught up after 8 to 13 s, and line gateways after 20 to 26.
The edges used about 180 processor-seconds for 107 M samples, and the generator about 80. So on those cores the generator alone needs 5 s.

With 27 turbines, a line gateway's message spent its time like this, in milliseconds:

| | While the other protocols catch up | After them | The fastest turbine, after them |
|---|--:|--:|--:|
| At its gateway | 19 | 14 | 28 |
| Reading the body | 1 | 1 | 10 |
| At the gate | 33 | 7 | 7 |
| Parsing, and making the entry | 3 | 2 | 9 |
| Until two disks have it | 71 | 32 | 35 |

The last row has 1 ms of work in the source stage, or 4 under a rule of silence, and a sync of 5 to 10. The rest is four hops between edges, each of which waits for a processor.
So the gate was an eighth of a round trip. With no gate at all, by a mistake that let its room grow to 42 MB, the queues were hardly longer: parsing competes for the same processors.

Of the edges' time in a full-size catch-up, line protocol's server had 15%, MQTT's 4%, source stages 12%, the collector and allocating 15%, and the logs' commits and the mesh's writes 4% each. Nothing is large.

## Each change

| Change | Gain by itself | How it was measured |
|---|---|---|
| The gate has a room, and asks the farm about each quarter of it, with several calls under way | Thirty gateways on a full processor: 8.3 to 6.1 s, where it needs 5.7. Nine behind an edge that answers in 100 ms: 4.4 to 3.3 s | Virtual time (`shares_test.go`) |
| A sync gives up its processor first (`base/durable/disk.go`) | Beside a loop of syncs, two processors did 15 and 32% more work, and 18 and 33% fewer syncs | A small program, twice. In a farm the host's noise hid it |
| A backlog's copy and sync begin before its source stage has it | Up to that stage's 1 to 7 ms of each round trip | Not timed. `TestABacklogsDisksWorkWhileItsSourceStageDoes` |
| Sparkplug's brief metrics are read in one loop | 71, 99 and 113 ns a sample, to 60, 55 and 66 | `BenchmarkDecodeSparkplug/by-sensor/1000`, alternately |
| Historical metrics count as brief, and as plain | Not timed | |
| A line is compared with the last at one go, and so are a time's first digits | 109, 189 and 150 ns, to 105, 166 and 136 | `BenchmarkDecode/by-sensor/1000`, alternately |
| Repeats are looked for only in kinds that may have them | At most the 1% of a calm farm that this took | Not timed |
| A first line write takes a turn, and does not wait at the door | 71 of 100 live writes got 503, and now none | [gauge-5](bugs/gauge-5.md) |
| Waiting shows in a message's samples, and not only in its timing | From never to under 30 s for a minute's backlog | [live-first](bugs/live-first.md) |

**Why a sync kept its processor.** Go takes one from a system call only when its monitor has found it there twice. The monitor slows to one look in 10 ms when it finds nothing to take, so it never finds a sync of 2 ms twice.
In a catch-up the log syncs without pause. The cure names two of the runtime's functions, which Go has undertaken to keep. Linux's asynchronous sync would need none, but its end would wait to be polled for, like a message.

**At full size** these were measured only together with other work, once, on steady cores. In `stages`, gateways caught up in 148 s before them (`d903495c`), and in 63 s with them and with cheaper dating (`70ec3143`).
The full-size figures of `backlog` above are from before them.

**Answers.** Of 40 seeds, 36 had the same with and without these changes, and three differ between orders anyway. In the last a blackout cuts a starved farm's backlog short, at another place, and three alerts gain the mark `unverified`.

## Overload

With half a core each for 70 s, three edges with 27 turbines kept their view, and most Sparkplug gateways caught up meanwhile. Line gateways went at half of real time. With their cores back, the others took 8 s, and line gateways 45.

Two runs in which all processes shared two crowded cores did collapse. In each, the edge that was furthest behind was first found slow, and its lanes moved. Queues between the edges then stood at 4 to 17 s.
Its fellows seem well only because the gate waits for it. That was not seen on cores of their own, so nothing was changed.

A Sparkplug gateway under BBR has 1.1 to 1.5 MB in its socket, whatever the edge's receive buffer or window clamp. Under CUBIC it has 0.5 MB.
One that allows a ping 5 s needs 300 kB/s, and an edge that is short reads only 200. It then leaves, and sends the same again. To hold new MQTT connections at the door meanwhile would end that, but would keep live gateways out too. It was not built.

## What failed, and wrong guesses

- That the gate set the pace at full size.
- To size the room by what was under way over the last call's length. One quick answer doubled it, and a larger room makes calls rarer. It goes by what was cleared in the last 200 ms.
- A room of 30 ms, so that line gateways would keep up with the others. Not built: on full processors the order changes nothing, and one slow answer among ten edges would idle the rest.
- A room for each edge that entries go to. Not built: the hottest edge ends last either way. It would help only beside an edge that is slow and not yet dropped.

## What stands in the way

| Goal | |
|---|---|
| `backlog` and `starved` in 6 s | Processor time: 1.7 µs for each sample of the backlog, against the roofline's 0.5. And the generator's own 0.4 to 0.7 µs, wherever it shares the cores |
| `after-overload` in 40 s, `long-backlog` in 60 s | A line gateway sends 500 ms for each round trip, so those need trips of 40 to 70 ms. On full edges they take 100 to 130 |
| A gateway that sends live samples first | It needs a trip under 100 ms to send any of its backlog |

Two costs lie in each round trip, and were not followed up. Moving feeds on took 9 to 12% of the edges while gateways were cut off or sent live samples first, and half of that was reading switches. And on three edges, the mesh's readers waited for turbines' locks for 7 to 12% of the time, with answers behind them.

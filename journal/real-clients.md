# Real clients on MQTT and line protocol

0.1.0's servers were tested with libraries and with our own gateways. Stock clients then failed in ways that no test of ours could show, since our gateways shared our reading of the standards.
This time we read the clients' source (Telegraf 1.39.3, Eclipse Tahu, Paho) and Sparkplug 3.0's text, and ran the clients. MQTT's and Sparkplug 2.2's rules were applied from memory, and checked against Paho and Mosquitto where they take part.

## Telegraf's output and timeout

Four Telegrafs polled a simulated Modbus device at 10 Hz, each with two of a farm's three edges listed. One of the two was frozen for 120 s. One run, on loopback.

| Output | Timeout | Longest waits between writes, s | Alerts of `silent for 10s` |
|---|---|---|---|
| `influxdb_v2`, as 0.1.0 shipped | 10 s | 20.2, 30.3, 40.4 | 3 |
| `influxdb_v2` | 1 s | 5.1, 5.1, 6.1 | 0 |
| `influxdb` | 10 s | 10.1 | 3 |
| `influxdb` | 1 s | 1.1 | 0 |

We expected the timeout to be the whole fault. But version 2's output wraps a timeout as a partial write, gives up that flush, and draws an address afresh for the next.
Ten bad draws in a row are a matter of time. Version 1's goes on to the next address, so its wait is bounded, and we ship that one.

It has its own fault: any 4xx drops the batch. A token that has reached one edge and not the next is enough.

- **401.** Answering 503 to every client would hide a mistyped token from libraries that do the right thing with a 401. So only a `Telegraf` user agent on `/write` gets 503, with the same words. With a wrong token, Telegraf kept all 350 metrics and logged the reason.
- **413.** A 503 would have it send the same batch for ever. So `/write` takes 64 MiB, and commits it in pieces. Decoding as the body streams in would need less memory, but a line cut short by a dead connection can read as a valid one with another value.

Running it showed two more things. For a status such as GoodLocalOverride, Telegraf sends the *old* value with the good status: the farm read 8 where the server had 9. The shipped settings now list three such statuses as valid.
And a status with a limit bit has no name in its library, so it comes as a bare `0x808C0200`, which 0.1.0 refused, leaving the last good value in force.

## Ninety writes on the second

The limit of 64 requests was there to bound memory, but counted a 1 kB write like a 4 MiB one, and refused at once. Now a body waits for a seat only when it outgrows 128 KiB, and again at 4 MiB.
Seats are taken in one order, so they can't deadlock, which a budget of bytes taken as each body grows could.

## Commits in a row on one connection

An acknowledgement now waits for two syncs. The old loop gathered packets during a commit, so throughput held, but a message waited for the last commit before the farm even saw it.
That adds a sync to each alert, and on an edge with no second disk it stops QoS 0 data altogether. Running commits side by side on goroutines would have reordered them.
So a commit is split: `Start` hands the entries over in order, and another goroutine waits and answers in order. After a commit of under 16 KiB the next waits 10 ms, or a bridge's small messages would each be a log entry.
We first paused after every commit, which halved the benchmark's samples for each CPU second.

That made an old race likely: "the same sample as the last that was kept" could be recorded after a later, different sample had been sent. A run of repeats now has an identity.

## Sessions

We keep none. QoS 2's ids could be remembered across connections to one edge, but a client that finishes those exchanges at another edge and comes back reuses the ids, and we would acknowledge and drop new samples.
A repeat of an untimed sample was the lesser fault. The ids and their release have since gone [into the log](reading-field-protocols.md#resends-losses-and-slow-sensors), where every edge can find them.

A will has the same trouble. Edge 1 may notice a dead connection long after the client has said "up" to edge 2, and "down" would then stand. So a will that follows a timeout is dated when the client was last heard.
Sparkplug's doubt was dated at the last *Sparkplug* message, which made a quiet node's whole last hour unknown when it hung up. A ping proves as much, since TCP keeps order.

Paho's MQTT 5 codec fails on a DISCONNECT with no reason byte, which is the usual one. That would have fired every will.

## One meaning for a quality

0 is good in OPC UA, and bad in OPC Classic and Sparkplug. Sparkplug's can't change. Refusing a bare 0 elsewhere would leave the last good value in force when a Classic source fails,
so it is bad everywhere: a wrong guess then shows at once as an unknown sensor, and doesn't hide a fault.

## The bridge

Our first recipe kept Mosquitto's limits, and a burst of 3,000 messages made it log that it was dropping some. With the limits in the manual, the last of 20,000 reached a rule 1.5 s after the first was published, and it logged no drops.

## Not run

Tahu's Java node, the one that insists on QoS 1: its MQTT library was not to be had, so we read its check and test the SUBACK's bytes. Kepware, whose template we know from descriptions. A Sparkplug 2.2 node that waits for a primary host.

# Two leads on edges that read turbines

Both came from an independent check of clients' requests, each in one run that was not kept. They were tried with that check's load, on real processes.

## An old Modbus code for 2 s, with no mark

Four edges of five were starved, and one was wiped.

The same story was played twice on 0.5.0 and twice on the mended code, three of the four on three cores. None had a wrong value in force.
Reading the code for a way to get one found that an edge wrote no gap for its own missed polls if another said that it had read them. A test in virtual time then lost that other edge before it had kept anything, and the old value held with no mark.
That is [record-513](bugs/record-513.md), and is fixed. It fits the lead, and its door alert that was dated 0.5 s late, but nothing proves that it was that run's cause.

Both builds had revisions that lacked a switch's sample of an earlier one. In the one record that was read, two edges had polled the same value, and the other edge's sample stood, up to 0.14 s away.

## A complete record became partial, for 0.2 s of a switch at an edge's clean stop

The lead names no protocol. Edges were stopped with SIGTERM and started again, with no other fault.

| Build | Edges | Stops | Protocols | Revisions | Complete, and then partial |
|---|---:|---:|---|---:|---:|
| 0.5.0 | 3 | 13 | OPC UA, Sparkplug, line protocol | 211 | 0 |
| Mended | 3 | 29, some of two edges together | Modbus, Sparkplug, line protocol | 224 | 0 |
| 0.5.0 | 4 | 15 | OPC UA, Sparkplug, MQTT 5 | 133 | 0 |
| Mended | 4 | 15 | The same | 126 | 0 |

In the last two, six snapshots by hand of the doors were asked for before each stop, with windows that ended from 1.2 to 2.5 s after the asking, around the stop at 1.5 s.

It did not show. Sparkplug switches were unknown for 0.1 to 2 s at their edge's stop, and their records said so from the first revision.
One guess was not tried: a standby whose connection is under 3 s old can't void its owner's doubt, and its signs of life may complete a record before that doubt is logged.

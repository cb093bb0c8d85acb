# Values that may be out of date

## The problem

A report-on-change value was known or unknown. So each doubt either lied or blinded a gate, and we had gone both ways on the same one:
0.1.0 made a value unknown after any gap, and 0.2.0 showed it as known ([K18](bugs/K18.md)). Six listed bugs and six remainders were of this sort, in about 1,800 lines with 11 kinds of notice.
Most were two worlds that give the same input, which no patch could tell apart.

A pilot with Telegraf then showed the worst case. An OPC UA server died while Modbus polling went on, and the record had flat lines for power and rotor speed, 9 of 9 streams whole, and no `silent` alert ([value-1](bugs/value-1.md)).

## What we chose

A third state, **unsure**. Rules go on with the value, and alerts, coverage and records say since when and why. That is true in both worlds, and costs no alert.
`internal/edge/lastvalue` decides it, from the set of log entries alone, and has the state table. A will and a Sparkplug birth are both an `Affirm` there: a connection vouches for a value.

## A pause bears on all later times

A read has only the entries near its span, and the last carry. So something must remember a pause, and forget it if a backlog fills it.

| Option | Outcome |
|---|---|
| The edge that takes the samples logs the pause | Not built. It can't know where the run before ended, if that was at another edge, and Telegraf picks an edge for each write |
| The primary logs it with its next carry | Not built. Alerts of the next 20 s would lack the mark, and their records would be revised |
| A carry lists the pauses | Not built. Carries from during an outage would still list it once the backlog had come |
| A carry for each late span | Not built. A gateway that is steadily 40 s late would cause ten a second |
| **A carry lists the runs of signs of life** | Chosen. Runs only grow, so an old carry and a new one add up in any order. The next regular carry reaches back over late signs |

It costs a second query, for the signs since the carry: up to about 15 s of them. We have not measured that at full size.
If a primary fails within 20 s of a backlog, its successor may keep the mark until the next report. That errs towards the mark.

## A dead source behind a live gateway

| Option | Outcome |
|---|---|
| Each measurement name is a source | Not taken. A gateway that sends all values once under another name would lose its switches |
| Learn that a source is busy, and doubt it when it stops | Not taken. It misses a server with only quiet switches, and one that chatters for a while would blind the rest |
| A quiet subscription is unknown | Not taken. It blinds every gate on the Telegraf settings of 0.3.0 |
| A quiet subscription is only unsure | Not taken. The record of a dead server would still be complete |
| **Sources by Telegraf's tags, and a heartbeat** | Chosen. With no heartbeat, rules go on, `silent` rings and the record is partial |

With node-opcua 2.182.2 as server and client, a subscription to the server's clock gave a notification each second, though we asked for 250 ms. They had no gap across a stall of 4 s.
In that stall a 10 Hz counter with a queue of 10 lost 26 values, and the next had the status `0x480`. A queue of 1,000 lost none.
Telegraf itself was not run on the new settings. We read its source for what it sends.

## Wills

A will has the farm's time, and a report its gateway's. Each connection used to look in the logs, for up to 0.5 s, to put one before the other. That failed for clocks over 2 s slow, and whenever the other entry was on an edge that didn't answer.
Now the reader orders them by arrival, and the taker looks for nothing.

| For a report that is dated before the will | Outcome |
|---|---|
| State each one again on its arrival | Not built. With a clock 12 s slow and a change every 5 s, every pulse would play twice for ever |
| Put each just after the will | Only within 2 s. Otherwise it erases a true absence |
| **State the gateway's latest value once, when its next report arrives** | Chosen. A will is a span laid over the gateway's own changes |

Two of the will tests changed, and both now want a known value where they took an unknown one or the will's.

## Wrong guesses

- We counted a subscription's changes among the signs whose pauses matter. A first value with an hour-old time then made an hour's pause. They now have a list of their own.
- We let periodic samples excuse any change out of order. They show nothing of a step under 2 s, or of a switch's own clock.
- A property test, which holds reads through carries and feeds to one read of everything, found three faults in 1,100 stories: two in when a will ends, and one in forgetting a poll. It then passed 4,500.

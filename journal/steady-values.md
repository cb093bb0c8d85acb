# Steady OPC UA values, whatever the server

## The problem

A node with an empty `on change` is periodic, and is asked for while it is quiet. That was built against node-opcua alone. It failed with a server that gives an old server time ([field-3](bugs/field-3.md)), and with slow keep-alives ([field-4](bugs/field-4.md)).

## The answer's time

A Read that gives the same value with a good status is the server's word, whatever its stamps. Its server time is now kept between 0.25 s before the last publishing and the answer, which covers old times, none, a slow scan and another machine's clock with one rule.
The cost is that a frozen source behind such a server is `stuck` and not `silent`, as it was with node-opcua. `no` under `on change` has it the other way.

## A slow server

| Option | Against |
|---|---|
| Read while a Publish is open | The channel has one request at a time, and a small server may too. It does nothing for a sensor that reports on change, whose pulses a Read can't vouch for |
| Leave no Publish open, and poll | Every other sensor's changes would wait for the poll |
| Make and delete an item, to force a notification | Ten requests a second to a server that has asked for fewer |
| **Subscribe to the server's clock** | A server may refuse, or publish seldom anyway |
| **Fill the seconds afterwards** | Those samples come up to a keep-alive late |

The last two were built, and the others lost on reasoning. Seconds are filled only between answers that came at the server's own pace, so a hang stays a gap.

## On real processes

Oil went to 120 and stayed. The table has when `above 95 for 10s` rang with an empty cell, in one run each on a busy machine. "Slow" publishes each second, with a keep-alive after five.

| Server | Before | After |
|---|---|---|
| node-opcua 2.182 | 11.7 s | 11.3 and 11.7 s |
| The same, slow | Never, and a false silence | 12.0 s |
| opcua-asyncio 2.1.0 | Never, and a false silence | 11.3 s |
| The same, slow | Not run | 11.7 s |
| A stand-in: slow, old server times, no clock, one request at a time | Not run | 16.3 s |

A second sensor with `yes` rang at 10.6 to 12.0 s in all of them. `silent for 4s` stayed quiet after the change; the stand-in was tried with 10 s.

The clock's handle was first the highest number. node-opcua takes that for none, reported the clock under another, and so lost every connection. Only the real server showed it.

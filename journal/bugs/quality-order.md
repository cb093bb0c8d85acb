# quality-order: a failure and its return change places in a backlog that is out of order

**Found by** [an independent test](../independent-0.6.0-gateways.md).

**How it showed.** Two reports keep their value's time, were given out within 3 s of each other, and come in separate messages, the later first. They counted in the order of their arrival.
The sensor then stayed failed, or stayed good, until its next report, and the record didn't say so.

**Cause.** A date from signs of life can be 3 s out, so `inOrderSent` trusted the arrival within that. A message's own time is exact, but the log didn't say which kind a report had. A report that seemed to be on time lost its date, and one whose old time a fast clock made seem new got none.

**Fix.** Each change keeps its date, and says whether that is its message's own (`series/order.go`).

| The dates speak against the arrivals | |
|---|---|
| The later to come was held up, and both dates are their messages' own, or they are over 3 s apart | The dates count |
| Otherwise | The arrivals count, and the sensor is unsure as `order_unknown` until its next report |

The second row has two worlds: a loose date, or a clock that has just stepped back, looks just like an overtaken message. Dates are kept to 10 ms, and equal ones go by arrival.

**Tests.** `TestAShortFailureThatComesNewestFirstKeepsItsOrderOrIsMarked` and `TestAFailureThatComesNewestFirstFromAFastClockKeepsItsOrder`.

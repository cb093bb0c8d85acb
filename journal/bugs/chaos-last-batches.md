# chaos-last-batches: a busy edge dropped the last batches of a gateway that had died

**Found by** one run of CI, in the small `chaos`, on a computer with three times more work than cores. Its folder was not kept.

**How it showed.** 61 records listed turbine 1 as `source_silent` from the storm on, and 14 of its episodes were missed. No acknowledged sample was lost.
In that story turbine 1's gateway dies 1.3 s after the storm, and waits 2 s for its last answer. So only its last 1.2 s were wrongly missing.

**Cause.** The gateway hung up while the edge was behind with its connection. The edge's next status failed, so it closed the socket, with those batches unread. That was as old as cbaa4004, at least.
Since 92ef5869 it also dropped a backlog that it had already read into its buffer. Both counted on the gateway to send them again.

**Tried,** with silences' times and lateness left aside:

| | Runs that lacked those samples, on cbaa4004 | Just before the fix | With it |
|---|---|---|---|
| As it is, under load | Not run | 0 of 12 | 0 of 3 |
| All edges stopped from the storm until 3 to 4.4 s after | 0 of 6 | 1 of 6 | Not run |
| A build that holds up turbine 1's reader alone for 4.4 s | 3 of 3 | 3 of 3 | 0 of 5, and one gave no verdict |

I first blamed 92ef5869 alone. An edge that was stopped mostly reads everything before two statuses are due, so that trial hid the older cause.
CI's failure began with the first batch after the storm's, as in the last row. That it had this cause is inferred from the likeness.

**Fix.** Once a gateway has hung up, the edge reads on for up to 10 s. A closed connection drops only resends, which are batches from over 2 s before it was made.
So a batch gains about one copy at the gate, and not one for each move, as it did [among 200 farms](../two-hundred-farms.md#the-farms-that-fell-behind). Starved farms were not measured again.

**Not changed.** A gateway that dies still takes with it what it was sending again, what the edge can't read in those 10 s, and what lay unread when a slow edge sent it away. None of that was acknowledged.
The checker excuses such a loss only after a blackout.

**Also seen** in the six runs with the fix and the held reader, on 16 cores that other work shared. Two passed.

- In two, the dying gateway moved to another edge after 3 s with no answer, and its silences counted from then. The checker allows for that only if its logs show the farm over 1 s behind, which one held reader need not do.
- In one, the rule of silence on all sensors rang 79 s late, after the checker had stopped listening. Before the fix it was up to 60 s late.
- In one, edges were dropped as slow in turn, and most records were unfinished when the run was stopped, 40 s after the story. One run on cbaa4004 was unfinished too. I take both for [K45](K45.md), and traced neither.

**Test.** `TestABusyEdgeStillReadsTheLastBatchesOfAGatewayThatHasDied` fails without either half of the fix.

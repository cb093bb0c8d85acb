# reader-away: the time in which no edge reads a turbine is put down to its source

**Found by** the audit, `-seed 9200001 -story crawl -features -events`, once.

**What happens.** Four of five edges had 5% of a core each, and the fifth lost its power. From then on, five records list the switches of one OPC UA turbine as `source_silent`, in the words for a lost connection. Its server sent all that was due.
The values were indeed not known, and no sample or alert was wrong. But the fault was the farm's, and the reason names the source.

**Cause.** Nothing recorded the time between the end of a turbine's readers and their successor's first message. Killing both readers on a farm of five showed the same on real processes, for 1.4 s.
The audit's run was not traced. Probably the fifth edge was the turbine's reader, and no other could take over for some seconds.

**Fix.** A new reader that connects at its first try, and finds that all edges which were reading have stopped answering, lists that time as an outage of the farm's. Records give it as `farm_down`.

**What is left.** An edge that crawls may time out on a sound server, which it can't tell from the server's fault. The audit's run has not been repeated.

**Tests.** `TestTheTimeInWhichNoEdgeReadsATurbineIsTheFarmsFault`, and that run, which depends on timing.

A later try of that run, on six cores, was stopped after five minutes with no result.

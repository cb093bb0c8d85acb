# audit-9308: OPC UA and Modbus samples are lost when edges die one after another

**Found by** the audit, on an overloaded computer. Records had no sample near a Modbus answer that an edge had taken. Six of nine more runs on crowded cores showed it too, and the edges' logs gave two causes.

**The check was wrong** in most. A sample is dated by its request, so a slow answer's sample lay just before the gap, or was the twin of another edge's. The first run's files were gone, but no edge had died in it.
The check now works out the ticks in which each answer can have been asked for.

**Two were true losses,** in blackouts whose last edge outlived the others by over a second. A standby writes what its owner has not after 0.5 s, but that write went only to the lane's primary, which was dead.
With no quorum the lane never moved, so it waited in memory. Overload was a wrong guess: with the last kill put off by 1.4 s, both of two audits lost OPC UA and Modbus samples on cores with room.

**Fix.** Such a write goes to the edge's own log if its primary is out of reach, as one at QoS 0 did. Both go there 0.5 s after their arrival. QoS 0 waited for a whole second, which left no time for the disk.
A later audit lost 0.2 s of answers at a handover just before a blackout. A standby trusted a dead writer's last status for 0.6 s, and could then wait 0.3 s for dying edges' logs. It now trusts it for 0.35 s.

**Cost.** More of the entries that come during a failover are strays, which are judged as late input.

**Tests.** `TestWhatTheLastEdgeReadASecondBeforeItsEndIsKept` in the simulation, and `TestTheStandbyWritesInTimeWhatAnOwnerHadInHandWhenItDied`.

**Open.** Edges that are short of processor time or disk take over a second to keep what they have read, and nothing holds a turbine back meanwhile.
Two audits shared their cores with the whole test suite, so that gateways waited up to 5 s for answers in the one that was traced. When three or five edges were then killed, up to 2.5 s of samples were lost, and an alert was missed. The records list those spans.
To read no more until the last is kept would lose Modbus polls at every slow moment, and was not tried.

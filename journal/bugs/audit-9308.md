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

**Later.** Edges that were short of processor time still took seconds to keep what they had read. When three or five were then killed, up to 2.5 s of samples were lost, and an alert was missed.
Each message now goes to a [spool](../spool.md) on the edge's own disk before anything else, an OPC UA notification is acknowledged once that has synced, and the next process writes what the farm lacks.

**Tests.** `TestWhatWasReadOutlastsEdgesThatAreFarBehindAndDieTogether`, `TestANotificationIsAcknowledgedOnceItIsLogged`, `TestWhatTheLastEdgeReadJustBeforeItsEndIsKept`, and the seeds from 926,000,000.

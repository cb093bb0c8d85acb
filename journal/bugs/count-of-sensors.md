# count-of-sensors: health reads a backlog's notices again and again

**Found by** an independent test at the limits, in profiles of `long-backlog`. The count of sensors took a fifth of the edges' time, and no edge gave its metrics within 3 s.

**Cause.** Each message of a backlog leaves every report-on-change kind a notice, which lasts until that kind's next carry. Each count read them all, and carries fall behind on a busy edge. Every such notice also ended the last count of a kind that lacked a value. Those who asked at once each counted for themselves.

**Fix.** While such notices come, a count keeps the few entries that bear on it, and the next reads only what is newer (`edge/source/valued.go`). They end no count. One count runs at a time, and the others find it fresh.

**Test.** `TestACountOfSensorsCostsWhatIsNewInABacklog`. Before, ten times the backlog cost each count ten times the decodes.

**Left.** Notices from before a lane moved, or before a Doubt, may matter. Those are read once, and decoded for each count.

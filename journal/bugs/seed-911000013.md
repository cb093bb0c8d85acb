# seed-911000013: a long backlog's leap is `not_arrived` for a while

**Found by** the seeds of stalled backlogs: 911000008, 911000012, 911000013, 911000016 and 911000018, of the first 20.

An earlier revision lists the leap as an open `not_arrived`, over 3 minutes after the gateway's return. The last records are right.

**Open,** and not traced. By their times, most were saved near the backlog's end, when snapshots may wait for its samples to be dated. The check allows that wait only for 130 s after an outage, and these backlogs take longer.
So either such a pull should go on saying `not_dated`, or the check should count from the backlog's end. Giving a backlog that has leapt no second hold did not mend 911000008.

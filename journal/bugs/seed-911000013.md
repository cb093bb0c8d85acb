# seed-911000013: a long backlog's leap is `not_arrived` for a while

**Found by** the seeds of stalled backlogs: 911000008, 911000012, 911000013, 911000016 and 911000018, of the first 20.

An earlier revision lists the leap as an open `not_arrived`, over 3 minutes after the gateway's return. The last records are right.

**The check was wrong.** That revision is saved just as the backlog ends and its samples move into the leap, so `not_arrived` is true. The check allowed that wait only for 130 s after an outage, and these backlogs take longer.
It now also allows it for a wrong clock whose sensor has had both its backlog and a prompt sample acknowledged in the last 30 s. It still allows none earlier in such a backlog.

**A reader** who had not traced it agreed, and wrote that. Of the five seeds, only 911000013 was played again.

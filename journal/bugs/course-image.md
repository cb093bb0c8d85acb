# course-image: headquarters lacked an alert's worst value and links after a disk image

**Found by** an independent test of the core, on 0.6.0. After a first fix, its story still failed one run in three.

**It showed** when a lone headquarters was put back from an image, and somebody acknowledged the alert at the farm meanwhile.

**Cause.** A course was sent again only if headquarters lacked its alert, or had an earlier `Rev` of that. The acknowledgement brought the alert up to date, and raced with the comparison.

**Fix.** Courses are compared themselves. They go oldest first, a hello names the newest finished one that was acknowledged, and headquarters asks for a recount if it lacks that. A recount has each course's `Rev`.

**A second way.** A later independent test of this fix had one course in 213 alerts missing. By its record and by reading, the course crossed before its alert had been sent again, so headquarters acknowledged it and kept nothing.
The farm then committed that acknowledgement after the loss. It now commits none that has crossed with word of a loss: `TestACourseThatCrossesWithWordOfALossIsSentAgain`. That run was not repeated.

**Cost.** Two new keys on the link, which 0.6.0 passes over. A farm of 0.6.0 keeps the race.

**Not chosen.** Every course's `Rev` at each connection: up to 20,000 rows to read for each farm, after each failover.

**Test.** `TestACourseOutlivesADiskImage`. Only its half with the acknowledgement failed before. The finder's story passed five runs in five.

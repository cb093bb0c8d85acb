# K77: the story of triggering streams failed when the link did well

**Found by** running CI's tests over and over. `TestTriggeringStreamsGoFirst` failed 17 times in 296.

**It showed** as one partial first record, where the story wants two to be sure that the link was short.

**Cause.** The test's. It said that its link had room for half of the related streams, but that carried five pictures of six by about the fifth's deadline of 299 s. In a traced failure the fifth was complete at 296.7 s. Every first record had its triggering stream.

**Fix.** The story has eight turbines on the same link, with the same checks. Seven pictures are 406 kB, and by the last deadline the link carries 450 kB, of which headers and acknowledgements take over 50. So two can't be complete.

**Wrong guess.** That a lower floor on the pacing rate was at fault. The trace did show a real fault beside it: causes waited behind the ends of related streams ([link-5](link-5.md)).

# shown-6: a report-on-change sensor that has gone bad is drawn as good

**Found by** an independent test of the pages, the feed and webhooks.

**It showed** as a green "Producing" band for a state that had gone bad 40 s earlier, and as a maximum of 20 bar for a pressure that was 150 at the alert.

**Cause.** Plots flagged and counted only the samples inside their span. A report-on-change value stands long after its sample.

**Fix.** Such a value counts for the extremes while it stands, its flag is repeated in each bucket of that time, and a bad one is drawn as no value. The value at the alert is unknown for any bad sample.

**Test.** `TestAReportOnChangeValueCountsForAsLongAsItStands`. The script that found it passes.

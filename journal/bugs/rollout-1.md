# rollout-1: a change that closed a gateway's port passed its trial

An independent test of the operator's tools found it. With a gateway that sends every 10 s, or on a lone edge, `influx=''` stayed in force and an alert was missed.

**Cause.** The trial passed at its first look with nothing lacking, by a count that takes a sensor for heard until it is overdue, or if nothing has come since the restart.

**Fix.** Before its restart, an edge listens until each sensor has come or had its time, and stores how many came of each group. All those must come again afterwards. Reading the earlier arrivals from the log was dropped: most lanes have just moved, so it would read minutes of the whole farm's samples.

**Test.** `TestSettingsThatCloseAPortPassOnlyIfAllIsHeardAgain`.

**Cost.** If some sensor of the catalogue doesn't send, each edge listens for 80 s first, or for three of its intervals. A change that closes a port waits while an edge of 0.6.0 is in reach. A report-on-change group with no signs of life gives no evidence, and is left out.

# keep-5: a ping that is read on waking shows a node alive until then

**Found by** an independent test of the core, on real processes.

**It showed** after a farm was frozen for 25 s, in which quiet Sparkplug nodes gave up. Their values counted as known throughout, with false confirmed alerts.

**Cause.** Only a Sparkplug message noted that it had been read later than it came. After a ping, the connection's end was dated by the waking.

**Fix.** Packets of every sort note both times.

**Test.** `TestAPingThatIsReadOnWakingShowsNoNodeAliveUntilThen`. The script that found it passes.

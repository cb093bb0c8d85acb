# keep-4: a change that a cut-off edge takes just before it dies holds for ever

**Found by** an independent test of the core, on real processes.

**It showed** as complete records and false confirmed alerts, for a Sparkplug node that was dead.

**Cause.** A birth counted as dealt with once any doubt followed it. But a later change of the same connection ends that doubt, and nothing doubted it again. An import's doubt did the same.

**Fix.** A birth is dealt with only if a doubt follows the last change that its process took, or that process has closed the connection.

**Tests.** `TestAChangeFromAnEdgeThatWasGivenUpEndsWithIt`, `TestAChangeThatFollowsADoubtEndsWithItsEdgeToo`, and the drawn `TestAValueOutlastsItsEdgeOnlyAfterAGoodbye`. The script that found it passes.

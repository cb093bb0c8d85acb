# old-port-drain: a trial that closes a port could pass on what came through it

**Found by** a reading for timeouts that decide what stands. It was shown on source stages alone, and not on real processes.

**How it would show.** Settings close a port that some gateway still needs, while a source stage is over 5 s behind. The trial passes, and that gateway is not heard again.

**Cause.** `hearAgain` waited 5 s, and then counted all that a source stage took in. That goes by when the stage gets to an entry, and not by when the entry arrived.

**Fix.** Only what was taken after the edge's restart counts, and the wait is gone. The old port's entries were stamped by that same edge's clock. If a fellow's clock is over 80 s behind, its arrivals don't count, and the settings are undone.

**Test.** `TestWhatAStageGetsToLateIsNotHeardAnew`.

# frozen-orphan: a node that was paused just before its launcher was killed stayed for good

**Found by** `TestAKilledLauncherLeavesNoProcess`, on a starved computer.

**Cause.** The system hangs up on an orphaned process only if it has stopped by then. The console said "Done." once the signal was sent, and the node stopped after its launcher had gone.

**Fix.** On Linux the console waits until the node has stopped. A scenario's own pauses and rations don't, since that would move their times, so a launcher that is killed at just such a moment can still leave one.

**Test.** `TestAFrozenProcessHasStoppedOnceItIsAwaited`.

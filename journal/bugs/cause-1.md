# cause-1: A slow clock and one broken path give a confirmed false `silent` alert

**Found by** an independent test of the engine and its checks.

**Open.** No fix is in force.

# pry-2: a rebooted gateway's start-up message is dropped

**Found by** an independent test of the latest fixes.

**How it showed.** A gateway and its broker restarted. Its retained start-up message had the same value as the last one, and was dropped as a replay. Gated alerts were missed.

**Cause.** An attempt at [pry-3](pry-3.md).

**Fix.** That attempt is undone, since it dropped acknowledged changes.

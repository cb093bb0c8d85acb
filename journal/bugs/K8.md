# K8: an upgrade from 0.1.0 loses the last 40 s before the stop

**Found by** the authors, in writing the upgrade.

**Cause.** Release 0.1.0 acknowledged samples that it had only in memory, and did not write them as it stopped.

**Why no fix is possible.** They are gone when that process ends, before any later release runs, and 0.1.0 can't be changed. The changelog says to stop when no window is open, so that no snapshot needs them. From 0.2.0 on, a sample is acknowledged only from disk.

**State.** A stated limit. A record that reaches back before the stop is partial, and truly says `copies_lost`, as a run of the real 0.1.0 showed.

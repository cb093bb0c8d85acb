# K68: a `silent` alert is 1 s late when an edge is paused for 2 s

**Found by** a sweep of the simulation, in seed 4005983.

**Cause.** Frontiers wait 2.5 s for gateways after an edge goes, and again when it returns. Here it went at 26.8 s and returned at 29.0 s, and the alert was raised at 31.5 s. Its source had stopped long before.

**Fix.** A source that was already overdue while the farm was last steady is not waited for, once there is a leader. A shorter wait for all would take gateways that are finding their way for silent.

**Tests.** Seeds 4005983 and 6001156, in `once_failed.txt`. Both failed without the fix.

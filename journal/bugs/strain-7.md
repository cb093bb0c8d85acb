# strain-7: With no quorum, each new alert copies all the pending ones

**Found by** an independent test of the engine under load.

- **Steps:** `pending_alerts_are_copied_for_each_new_one.py`. Two of four edges are dead. Twelve storms of 6,030 pass. Then there is one alert a second.
- **Expected:** 0.5 s at the farm, and 0.11 cores an edge, as in the control. **Got:** up to 2.5 s, and 3.2 s at HQ, 40 s after the last storm. Each edge stays at 1.9 cores, with 2.8 idle. Two storms already cost a core each.
- **Repeated:** 1 of 1, and 3.1 s with eight storms 13 s apart.
- **Cause:** `notices.runSaves` (edge/notices.go) encodes and rewrites the whole file at every change. `tellNewcomers` encodes the whole list for each *dead* edge, again and again. `sendAlerts` and `PinNotices` walk it too.
- **Smallest fix:** tell only edges that are in reach, and append to the file. `strain-7-notices.patch` does the first, but only spaces out large saves, so a notice is on disk later. **After:** 1.4 s, and about 1.1 cores.

**Open.** No fix is in force.

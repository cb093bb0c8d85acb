# strain-1: One sensor with many small gaps, in one snapshot, delays all of a farm's alerts by 17 s

**Found by** an independent test of the engine under load.

- **Steps:** `gappy_sensor_stalls_the_farm.py`. Four turbines. One 100 Hz sensor lacks three samples in ten, as behind a deadband. One alert saves it. There is no fault.
- **Expected:** 1 s more at most. **Got:** 39 and 30 of 90 unrelated alerts late, by up to 17.3 s at HQ and 3.0 s at the farm. Two cores were idle. The link was connected four times. HQ took 2.6 cores.
- With six such sensors, alerts were still 16 s late nearly six minutes after that one alert. Records did keep their five minutes.
- With 5% missing and an alert each 30 s, nothing was late in 150 s, but the leader had risen from 0.06 to 1.5 cores.
- **Repeated:** 2 of 2, and 2 of 2 with more sensors. **Control:** 0 of 90.
- **Cause:** each lost sample is an open gap, pulled again by itself for 15 minutes. `hasTold` (edge/uplink/told.go) builds the set of all told gaps for each gap, and `Spans.Add` copies the set each time. So a round costs the cube of the gaps. `forgetTold` copies the list too. This runs under `session.mu`, for which alerts wait: see 5. At HQ, `assemble.Keep` loads a whole track for each piece, even one that is only a gap, and `cutGaps` copies all gaps for each.
- **Smallest fix:** `strain-1-gaps.patch`, about ten lines. **After:** 0 of 90, at most 0.5 s at HQ. The leader still spends 0.3 cores, so near gaps should also share one pull.
- **Elsewhere:** every loop over `Spans.Add`: `Spans.Union`, `Piece.Filled`, `Piece.Settled`, `shipped.promised`, and 4. A kind of 16 sensors with gaps of their own did no harm, since those are not open gaps.

**Open.** No fix is in force.

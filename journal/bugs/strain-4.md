# strain-4: One write of a thinned backlog stops an edge's alerts for 23 to 34 s

**Found by** an independent test of the engine under load.

- **Steps:** `thinned_backlog_stalls_the_farm.py`. A live gateway also uploads 20,000 old samples of one 1 Hz sensor, 3 to 5 s apart: 760 kB. With `largest`, 110,000, just under the limit of 4 MiB.
- **Expected:** 1 s more at most. **Got:** 2.8 to 4.2 s. With `largest`, 22.8 to 34.4 s, with four or five cores idle. Writes of 5,000 lines (`batches`) do the same as one.
- **Repeated:** `largest` 3 of 3. The smaller write 3 of 4: once no alert took over 0.5 s, so only `largest` is in the index. **Control** (as many samples, 1 s apart): 0 late at both sizes.
- **Cause:** each sample after a break is a piece of a doubt. `dating.Watch.Check` dates them all, and only then applies `mostPieces`. `lender.add` and `markBetween` are quadratic, by `Spans.Add`. `Stages.undated` calls it under the lane's lock, for which the edge's beat, reports and incoming entries wait. 120,000 shuffled samples cost 1.1 s in the same place.
- **Smallest fix:** `strain-4-watch.patch`, one line, applies the bound as pieces are added. **After:** 0 of 75 with `largest`. The bound is for each sensor, so dating should also leave the lock.
- **Elsewhere:** a look runs the same `date`, with no such bound.

**Open.** No fix is in force.

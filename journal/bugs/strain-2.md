# strain-2: A backlog is decoded whole, and an edge takes 6.8 GB

**Found by** an independent test of the engine under load.

- **Steps:** `backlog_is_decoded_whole.py alert`. One gateway with 2,000 samples a second uploads five hours, oldest first. One line is missing. Then one alert saves those sensors. There is no fault. With `fast` there is no alert, but the clock is 30 s fast.
- **Expected:** about the control's 360 MiB. **Got:** 6,835 MiB on one edge, where the script's cap stopped it. With `fast`, 1,946 MiB for three hours and 3,416 for five. With `failover`, about 1,500 MiB for one hour, and for three.
- **Repeated:** `alert` 2 of 2 as it now is. Without the missing line, 2 of 3 (2,594, 6,683 and 953 MiB). `fast` 3 of 3. **Control:** 5 of 5 under 370 MiB.
- **Cause:** `startFeeds` (edge/source/feeds.go) reads all that *arrived* in the last 30 s, which is the whole backlog. `series.startFeed` adds it all. One unsteady entry then makes `readUnread` unpack it, at about 190 bytes a sample. Apart from that, `look.gather` (edge/source/move.go) gives `series.Correct` up to 12 minutes of arrivals at once. Both are bounded in time of arrival, and not in bytes.
- **Smallest fix:** a feed should take only the headers of entries that lie far behind its frontier. `strain-2-feed.patch` does so. **After:** 766 MiB. It drops those entries' hearing times, so a real fix must keep them for `silent`. A look should go by slices of bytes, or one sensor at a time. That was not tried.
- **Elsewhere:** any `log.Query` with `Arrived`, such as `Edge.reception`, and `channel.read` for a rule of silence.

**Open.** No fix is in force.

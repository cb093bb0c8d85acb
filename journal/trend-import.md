# Importing history

**Problem.** Old SCADA files could be imported only from a shell, and three lines off the ten-minute grid refused a real turbine's 49,027 (`Source Data/SCADA_data.csv` of github.com/lkev/wt-fdd, commit 08bd877).

## Where the page's file is read

| Option | Verdict |
|---|---|
| In the browser, which posts rows | A second reader of zones, decimal marks and headers. Not built |
| Kept at headquarters between preview and import | One upload, but state that a failover loses and somebody must clear. Not built |
| **Sent with each request, and read by `scada.Import` as the command does** | Chosen. Each change of an option sends it again |

In Chromium over loopback, on a busy shared machine, one run each:

| File | Preview | Import |
|---|---|---|
| 40 kB, 3,600 values | 0.4 s | 0.2 s |
| The real one: 11.5 MB, 186,363 values | 2.0 s | 5.4 s |
| 46 MB, 4.2 million values | 6.6 s | 23 s |

## Which lines are odd

Skipping every fault would store a file that is read wrongly throughout. So a fault is odd only if it says nothing of the other lines. An hour that comes twice with no zone, a time a few hours ahead and `1,234` still refuse the file, and so do many odd lines.
Of two values for one time, keeping the first would be a guess. Neither stands, which the check can arrange since it reads everything before anything is stored.

**Wrong guess:** that the real file had only those three faults. It has five periods twice, with other values, and two lines stamped 02:00 on the night when clocks went from 02:00 to 03:00. No zone but a wrong one would take it.
That one moment is now odd. A file in UTC goes on to 02:10, and is still refused. Its headings, such as `WEC: max. Power`, also needed a column's sensor to be able to end in `max`.

## The farm's time

The catalogue has no zones, and adding one changes what every edge stores. The page asks, and the browser remembers it for each farm. Steps of a day still begin at midnight in UTC.

## One sensor against another

A month of 90 turbines is 389,000 ten-minute rows for each axis. Longer steps would average away the loads that the plot is about, so it keeps ten minutes for up to 69 days, and draws only as many of the nearest peers as give 50,000 points. It names them.
On 20 turbines, on that busy machine, a month drew in 1.9 s and a year in 4.9 s.

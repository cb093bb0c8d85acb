"""A day of wrong ten-minute values (600) is imported. The sensor then moves to another component. The right values (60) are imported, and then removed. Takes 20 s.
With `control` the sensor doesn't move.

Right (docs/trends.md: an import replaces earlier ones, and `--remove` takes one away): every step gives 60, and then nothing.
"""
from judge_rig import *
sheet = "name,component,unit,hz\noil temp,%s,°C,1\n"
c = Farm(sheet % "gearbox", edges=1, turbines=1)
day = (int(time.time()) // 86400 - 3) * 86400
rows = lambda v: [(p, 1, v) for p in range(day, day + 86400, 600)]
means = lambda: {step: sorted({r["mean"] for r in c.trends("oil temp", day, "&step=" + step)}) for step in ("10m", "1h", "1d")}
c.trend_file(["oil temp"], rows(600))
if not CONTROL:
    c.sheets(sheet % "drive train")
c.trend_file(["oil temp"], rows(60))
corrected = means()
say(c.trend_file(["oil temp"], rows(60), "--remove"))
removed = means()
finish(all(v == [60] for v in corrected.values()) and not any(removed.values()), "once corrected: %s; once removed: %s" % (corrected, removed))

"""A batch gateway sends 300 samples of 60. An import then moves the sensor to another component, and the gateway goes on under the former id, with 300 of 100.
Takes up to 14 minutes, as it waits for the period's row. With `control` the sensor doesn't move.

Right: the row has the count 600 and the mean 80.
"""
from wires import *
if time.time() % 600 > 490:
    time.sleep(600 - time.time() % 600)
sheet = "name,component,unit,hz\noil temp,%s,°C,10\n"
c = Cluster(turbines=1, edges=1, sensors=sheet % "gearbox", before=with_certificate)
b, first, period = Batch(c, 1), int(time.time() * 10), int(time.time()) // 600 * 600
kind = b.kinds["oil temp"]
for n, tick in enumerate(range(first, (period + 610) * 10)):
    until(tick / 10)
    if n == 300 and not CONTROL:
        spawn(c.catalog, sheet % "drive train", 1)
    b.batch((tick - 1) * 10**8, tick * 10**8, run(kind, n, tick * 10**8, 0, [60 if n < 300 else 100]) if n < 600 else b"", before=int(n == 0))
rows = lambda: (c.get("/trends?sensor=oil+temp&since=" + iso(period)) or {}).get("rows")
wait(rows, 200, 2) or broken("no row came")
time.sleep(8)
row = rows()[0]
finish(row["count"] == 600 and row["mean"] == 80, "the row has the count %d and the mean %s" % (row["count"], row["mean"]))

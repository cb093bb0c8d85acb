"""An import raises oil temp's count from 2 to 3, and the third sensor sends from then on. A snapshot spans the import.
With `control` the new sensor is a row of its own.

Right (promise 4; snapshots.md: `not_in_catalogue` is for a sensor that "an import added later"): the time before the import is not blamed on the source.
"""
from sheets import *
CONTROL = "control" in sys.argv
sheet = lambda n: SENSORS.replace("oil temp,gearbox,1", "oil temp,gearbox,%d" % n)
c = Cluster(edges=1, turbines=1, sensors=sheet(2))
k, new = int(time.time()) + 14, "brake_temp" if CONTROL else "oil_temp_3"
Gateway(c, [1], sensors={"oil_temp_1": 60, "oil_temp_2": 60, new: 60}, value=lambda n, s, t: "none" if s == new and t < k + 1 else None)
until(k)
load(c, sheet(2) + "brake temp,brake,1,°C,10,-50,200,,\n" if CONTROL else sheet(3))
until(k + 8)
a = c.must("POST", "/snapshots", {"farm": 1, "sensors": "brake temp" if CONTROL else "oil temp", "at": iso(k), "before_s": 10, "after_s": 5})["alert"]
if not wait(lambda: (c.get("/alerts/" + a["id"]) or {}).get("revision"), 90, 1):
    broken("no record")
gaps = c.missing(a)
finish(not any(g[0] == "source_silent" and g[1] < -2 for g in gaps), "gaps, from the import: %s" % gaps)

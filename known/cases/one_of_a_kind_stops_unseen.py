"""One of a kind's two sensors stops, and the fleet goes on counting it. With `control`, both stop.

Right (promise 12; docs/pages.md gives about 8 s for a whole gateway): the count has fallen within 10 s.
"""

from ws import *

c = Cluster(turbines=1, sensors=SENSORS + "bearing temp,gearbox,2,°C,10,-50,200,,\n")
stopped = set()
Gateway(c, [1], sensors={**BASE, "bearing_temp_1": 50, "bearing_temp_2": 50}, value=lambda n, s, t: "none" if s in stopped else None)
seen = lambda: ((c.get("/fleet") or {}).get("farms") or [{}])[0].get("sensors_seen")
if not wait(lambda: seen() == 6, 90, 0.5):
    broken("the farm counts %s sensors of 6" % seen())
stopped.update(["bearing_temp_1", "bearing_temp_2"] if "control" in sys.argv else ["bearing_temp_2"])
fell = wait(lambda: seen() in range(6), 10, 0.5)
finish(fell, "it was %s counted 10 s after it stopped" % ("no longer" if fell else "still"))

"""A gateway sends oil temp at 10 Hz, and the turbine's state once: producing. An import moves the state to another component, and 15 s later the first sheet is imported again.
The oil overheats before, between and twice after. Nothing fails. Takes 100 s. `stops`: the state changes to stopped between the imports.
`quick`: the second import comes after 0.3 s, and has a third component.

Right (promise 8; docs/gateways.md: a value whose sensor gets a new id holds): an alert for each fault while producing. `control`: there is no second import.
"""
from wire_lib import *
sheet, stops = SENSORS + "turbine state,%s,1,,1,0,20,state,yes\n", "stops" in sys.argv
c = Cluster(turbines=1, sensors=sheet % "general")
rule = c.rule("read oil temp | only while producing | critical if above 95")
c.settle()
k = int(time.time()) + 18
states = [(k - 16, 1)] + [(k + 10, 0)] * stops
Gateway(c, [1], value=spikes({1: [k - 13, k + 5, k + 25, k + 55]}, 2), extra=lambda n, t: [(t, {"turbine_state": v}) for at, v in states if abs(t - at) < 0.01])
until(k), c.catalog(sheet % "control", 1)
until(k + (0.3 if "quick" in sys.argv else 15)), CONTROL or c.catalog(sheet % ("tower" if "quick" in sys.argv else "general"), 1)
until(k + 72)
times, due = [round(ts(a["time"]) - k) for a in c.alerts()], [-13, 5] + [25, 55] * (not stops)
finish(times == due, "alerts at %s s of %s; coverage: %s" % (times, due, c.get("/rules/%d" % rule)["coverage"]["summary"]))

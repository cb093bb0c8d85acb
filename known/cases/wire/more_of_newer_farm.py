"""A snapshot is saved. An import then adds farm 2 and a turbine and a sensor of farm 1, and moves one sensor to another component.
More of that snapshot is asked for, on farm 2. Takes 30 s.

Right (docs/api.md: an error has a status and a message): any answer. `control`: more is asked for on farm 1.
"""
from wire_lib import *
c = Cluster(turbines=1, edges=1)
Gateway(c, [1])
time.sleep(10)
a = take(c, 1, time.time() - 3, time.time(), "everything", 20)
sheets(c, SENSORS.replace("rotor speed,rotor", "rotor speed,hub") + "sway,tower,1,mm,10,0,300,,\n", "farm,turbine,feeder\n1,1,1\n1,2,1\n2,1,1\n")
for more in {"turbines": [2]}, {"sensors": "sway"}, {"farm": 2}:
    say(more, str(c.call("POST", "/snapshots", {"more_of": a["id"], "dry_run": True, **more}))[:300])
status, body = c.call("POST", "/snapshots", {"more_of": a["id"], "farm": 1 if CONTROL else 2, "turbines": [1], "sensors": "power"})
status2, body2 = c.call("POST", "/snapshots", {"more_of": a["id"], "farm": 1 if CONTROL else 2, "sensors": "power"})
say([l[:900] for f in ("log", "output") for l in open(c.path("hq-1", f)) if "panic" in l][:1])
finish(0 < status < 500 and 0 < status2 < 500, "statuses %d and %d: %.100s" % (status, status2, body2))

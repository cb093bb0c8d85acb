"""After an import raises a sensor's rate, a new snapshot of samples that headquarters already had blames the source for gaps that never were.

Oil temp is declared and sent at 1 Hz, and a minute of it is saved by hand. An import makes that 10 Hz, and the same minute is saved again.
With `control`, the import changes its range.

Right (promise 4; "each moment is judged by the catalogue of that moment"): the second record is complete too.
"""

from sheets import *

sheet = lambda hz, top: SENSORS.replace("oil temp,gearbox,1,°C,10,-50,200", "oil temp,gearbox,1,°C,%d,-50,%d" % (hz, top))
c = Cluster(sensors=sheet(1, 200), turbines=1)
c.rule(HOT)
c.settle()
t0 = int(time.time()) - 100
if Gateway(c, [1], sensors={}).send([(1, 0, (t0 + i) * 1000, {"oil_temp": 60}) for i in range(90)]) != "ack":
    broken("the samples were not taken")


def take(key):
    ask = {"key": key, "farm": 1, "turbines": [1], "sensors": "oil temp", "at": iso(t0 + 45)}
    path = "/alerts/" + c.must("POST", "/snapshots", ask)["alert"]["id"]
    if not wait(lambda: (c.get(path) or {}).get("revision"), 120, 1):
        broken("no record of " + key)
    return c.get(path)


if take("before")["state"] != "complete":
    broken("the first record is not complete")
load(c, sheet(1 if "control" in sys.argv else 10, 250))
a = take("after")
gaps = c.missing(a)
finish(a["state"] == "complete", "the record is %s, with %d gaps %s" % (a["state"], len(gaps), sorted({m[0] for m in gaps})))

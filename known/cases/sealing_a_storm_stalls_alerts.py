"""The brief's grid fault on a full farm (90 turbines, 10 edges), under one rule that compares each converter module voltage's mean with the farm's: about 4,000 alerts.
Nothing fails. From 25 s after the grid fault, all that is left to do for the storm is its snapshot.
Right: from then on, unrelated alerts show at the farm within 1 s of their sample, plus 0.1 s of batching. Wants 10 cores, and takes 2.5 minutes.
usage: sealing_a_storm_stalls_alerts.py [control | gateway]
  control  the rule has no rolling mean
  gateway  the same, and 5 s after the grid fault one gateway is cut off for 5 s"""

from lib import *

c = Cluster(turbines=90, edges=10, history=35)
steps = (
    "compare with farm | alert if outside -100 to 100"
    if sys.argv[1:]
    else "rolling mean 200ms | compare with farm | alert if outside -30 to 30"
)
c.rule(f"read converter module voltages | {steps} | snapshot only power")
k = Canary(c, every=0.1, turbines=list(range(1, 90)), text="read brake temp | critical if above 250 | clear after 1s | snapshot only power")
k.on = False
time.sleep(33)
at = time.time() + 0.5
c.event(type="grid-fault", at=iso(at))
time.sleep(5)
if "gateway" in sys.argv:
    c.event(type="outage", turbine=90, **{"for": "5s"})
time.sleep(20)
k.on = True
c.meter()
readings = [c.read()]
for second in range(1, 71):
    time.sleep(1)
    readings.append(c.read())
    if second % 10 == 0:
        say(f"+{time.time() - at:.0f}", c.meter())
k.on = False
time.sleep(4)


def idle(shot):
    a = [r for r in readings if r["t"] <= shot["at"]][-1]
    b = next((r for r in readings if r["t"] >= shot["at"] + 1), readings[-1])
    return (b["idle"] - a["idle"]) / max(b["t"] - a["t"], 0.001)


shots = k.pick(readings[0]["t"])
late = [s for s in shots if min(s.get("farm", 99), s.get("hq", 99) - 0.3) > 1.1]
say(k.text())
say(
    "late (turbine, farm s, HQ s, idle cores):",
    [(s["turbine"], round(s.get("farm", 99), 1), round(s.get("hq", 99), 1), round(idle(s), 1)) for s in late],
)
finish(
    not late,
    f"{len(late)} of {len(shots)} unrelated alerts were late, the worst by {k.worst('farm'):.2f} s at the farm and {k.worst('hq'):.2f} s at HQ",
)

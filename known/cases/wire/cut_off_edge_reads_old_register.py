"""Edges read oil temp by Modbus. One edge is cut off from the others. The controller's map changes: oil temp moves to holding 5, and an import says so.
6 s after that import is in force, holding 0 is given to power (1,000). The edge then comes back. The oil is at 60 throughout. Takes 2 minutes.
`full`: that edge is not cut off, but its disk is full. `dead`: it is killed. Both of those pass.

Right (promises 6 and 8): no alert stands, and the record has only 60. `control`: no edge has a fault.
"""
from wire_lib import *
full, dead = "full" in sys.argv, "dead" in sys.argv
sheet = lambda at: "name,unit,hz,register,register type\noil temp,°C,10,holding %d,int16\n" % at
k = 1e10
device = Modbus(lambda t: [1000 if t > k else 60, 0, 0, 0, 0, 60]).start()
c = Cluster(turbines=1, sensors=sheet(0), relays=True, before=lambda c: [c.tmpfs(e, 400) for e in c.edges if full])
layout = "farm,turbine,address\n1,1,%s\n1,2,\n" % device.address
sheets(c, sheet(0), layout)
c.rule(HOT)
c.settle()
time.sleep(12)
writer = next(x["edge"] for x in c.get("/turbines/1/sensors?farm=1")["connections"] if x.get("in_use"))
bad = writer if full or dead else c.edges[2]
if not CONTROL:
    fill_and_work(c, bad, 2) if full else c.do(("kill " if dead else "cut-off ") + bad)
time.sleep(8)
version = sheets(c, sheet(5), layout)["version"]
wait(lambda: all((c.get("/catalog", e) or {}).get("version") == version for e in c.edges if e != bad), 40) or broken("the import did not arrive")
k = int(time.time()) + 6
until(k + 12)
if not CONTROL and not full:
    c.do(("restart " if dead else "reconnect ") + bad)
until(k + 50)
record = take(c, 1, k + 2, k + 10, "oil temp")
values = dict(collections.Counter(r["value"] for r in c.samples(record) or []))
say([(round(ts(a["time"]) - k, 1), a["standing"], a.get("standing_reason")) for a in c.get("/alerts")["alerts"]], c.get("/turbines/1/sensors?farm=1"))
alerts = [(a["value"], a["standing"], a["state"]) for a in c.alerts()]
finish(not alerts and set(values) == {60}, "the oil was always at 60; alerts: %s; a %s record has the values %s" % (alerts[:3], record["state"], values))

"""One edge of three has a full disk, and the farm goes on. An import then moves oil temp to another component, and adds brake temp.
Three gateways send both by line protocol to that edge, and both overheat. Takes 80 s.

Right (promise 10): every fault raises its alert, or the edge answers 503 so that gateways move on. `control`: the disk is not full.
"""
from wire_lib import *
bad = "f1-edge-3"
c = Cluster(turbines=4, before=lambda c: c.tmpfs(bad, 400))
rule = c.rule(HOT)
c.settle()
plan = {}
oil = [Gateway(c, [n], value=spikes(plan, 3), edge=2) for n in (1, 2, 3)]
time.sleep(3)
CONTROL or fill_and_work(c, bad, 4)
c.catalog(SENSORS.replace("gearbox", "drivetrain") + "brake temp,brake,1,°C,10,-50,400,,\n", 4)
c.rule("read brake temp | alert if above 200")
time.sleep(36)
k = int(time.time()) + 4
plan.update({n: [k] for n in (1, 2, 3)})
brake = [Gateway(c, [n], sensors={"brake_temp": 50}, value=lambda n, s, t: 300 if k <= t < k + 3 else None, edge=2) for n in (1, 2, 3)]
until(k + 12)
say([(e, c.get("/node", e)["config"], c.call("GET", "/readyz", node=e)) for e in c.edges], [g.errors[-1:] for g in oil + brake], [g.at for g in oil + brake])
CONTROL or os.remove(c.path(bad, "data", "filler"))
wait(lambda: len(c.alerts()) == 6, 45)
say(c.get("/rules/%d" % rule)["coverage"], [(e, c.get("/node", e)["config"]) for e in c.edges])
answers = lambda gs: dict(collections.Counter(a for g in gs for v, a in g.sent.values() if 110 < v < 400))
got = collections.Counter(a["sensor_name"] for a in c.alerts())
finish(len(c.alerts()) == 6, "oil: %d of 3 alerts, hot samples %s; brake: %d of 3, hot samples %s" % (got["oil temp"], answers(oil), got["brake temp"], answers(brake)))

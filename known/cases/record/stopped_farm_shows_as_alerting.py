"""The disk of the second of two edges fills (`three`: of both followers of three). Gateways on line protocol get no answer, and so send nothing new.
Both turbines overheat.

Right: the alerts come, or headquarters does not say that the farm is alerting (promise 12). With `control`, those edges are killed instead.
"""
from witness_rig import *

c = Rig(edges=3 if "three" in sys.argv else 2, turbines=2, before=lambda c: [c.tmpfs(e, 500) for e in c.edges])
c.rule("read oil temp 1 | alert if above 95")
c.settle()
hot = [1 << 60]
gateways = [Source(c, {}, 1, t, ["oil temp"], "influx", lambda k, i, tick: (120 if tick >= hot[0] else 60, 0), timeout=10, most=50) for t in (1, 2)]
time.sleep(8)
leader = c.leader()
others = [e for e in c.edges if e != leader]
for _ in range(5):
    [c.do("kill " + e) if CONTROL else c.fill(e) for e in others]
    time.sleep(1)
time.sleep(20)
hot[0] = int(time.time() * 10)
time.sleep(25)
said = []
for _ in range(10):
    said.append(c.get("/fleet")["farms"][0])
    time.sleep(2)
say(said[-1].get("problems"), c.get("/rules/1")["coverage"]["summary"], [(e.get("sensors_seen"), e.get("horizon_lag_s")) for e in said[-1]["edges"]])
yes = sum(f["alerting"] == "yes" and not f.get("problems") for f in said)
finish(len(c.alerts()) == 2 or not yes, "%d of 2 alerts after 45 s, nothing acknowledged for %d s; %d of 10 looks say that the farm is alerting, with no problem" % (len(c.alerts()), len(gateways[0].queue) // 10, yes))

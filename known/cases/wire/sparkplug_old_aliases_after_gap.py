"""A bridge carries a Sparkplug node with oil temp as alias 1 and power as alias 2. The node restarts, and numbers its aliases the other way round.
The broker drops its birth, so the edge sees only that `seq` jumps. It asks for a rebirth, which comes 1 s later. Takes 70 s.

Right (promises 6 and 8): power's 1,000 kW is never stored as oil temp, and no alert stands. `control`: the birth is not dropped.
"""
from wire_lib import *
c = Cluster(turbines=1, sensors="name,unit,hz\noil temp,°C,10\npower,kW,10\n")
c.rule(HOT)
c.settle()
m, tick = Mqtt(c, client="bridge"), int(time.time() * 10)
def birth(oil, power, session):
    m.publish("spBv1.0/farm/NBIRTH/T1", payload(0, metric("bdSeq", session, kind=8), metric("oil temp", 60, tick * 100, alias=oil), metric("power", 1000, tick * 100, alias=power)), 0)
def data(oil, power, seconds):
    global tick
    for seq in range(1, seconds * 10 + 1):
        tick += 1
        until(tick / 10)
        m.publish("spBv1.0/farm/NDATA/T1", payload(seq, metric(None, 60, tick * 100, alias=oil), metric(None, 1000, tick * 100, alias=power)), 0)
birth(1, 2, 1)
data(1, 2, 38)
if CONTROL:
    birth(2, 1, 2)
data(2, 1, 1)
birth(2, 1, 2)
data(2, 1, 38)
alerts = [(a["value"], a["standing"], a["state"]) for a in c.alerts()]
finish(not alerts, "the oil was always at 60; alerts: %s" % alerts)

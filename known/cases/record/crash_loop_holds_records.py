"""Two edges of three are down for 30 s, and a turbine overheats. One returns for good. The other keeps failing: up for 1 s in every 20.

Right: the record is complete, since the gateway has sent everything again, and it is acknowledged (B7, B11). With `control`, both return for good.
"""
from witness_rig import *

c = Rig(edges=3, turbines=1)
c.rule("read oil temp 1 | critical if above 95")
c.settle()
hot = int(time.time() * 10) + 160
g = Early(c, c.kind_ids(), 1, 1, list(KINDS), "batch", lambda k, i, tick: (120 if k == "oil temp" and 0 <= tick - hot < 20 else KINDS[k][3], 0))
time.sleep(10)
c.do("power-off f1-edge-2", "power-off f1-edge-3")
time.sleep(30)
c.do("restart f1-edge-2", *["restart f1-edge-3"] * CONTROL)
t0, done = time.time(), lambda: [a["state"] for a in c.alerts()] == ["complete"]
while not wait(done, 19, 1) and time.time() < t0 + 130:
    if not CONTROL and "dead" not in sys.argv:
        c.do("restart f1-edge-3")
        time.sleep(1)
        c.do("power-off f1-edge-3")
a = c.alerts()[0]
finish(done(), "%.0f s after the quorum's return the record is %s %s; the gateway has %d moments unacknowledged" % (time.time() - t0, a["state"], c.missing(a)[:2], len(g.queue)))

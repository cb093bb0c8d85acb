"""An alert says for good that some input "did not come", although it has come and been acknowledged.

Under `alert if above 95 for 20s`, 2 s of oil temperature are held back for 75 s. The fault begins 36 s after them, and is confirmed without them.
Right: once they have come, the alert's `without` doesn't name them. `control` has the fault begin 10 s after them.
"""

from ws import *

c = Cluster(turbines=1)
c.rule("read oil temp | alert if above 95 for 20s")
c.settle()
t0 = int(time.time()) + 5
begins = t0 + (10 if "control" in sys.argv else 36)
held = lambda t: t0 <= t + 0.01 < t0 + 2
Gateway(c, [1], value=lambda n, s, t: "none" if held(t) else 120 if s == "oil_temp" and t >= begins else None)
names = lambda a: [w for w in a.get("without") or [] if ts(w["through"]) > t0]
until(t0 + 75)
before = c.alerts()
if len(before) != 1 or not names(before[0]):
    broken("no alert that names the hole")
if Gateway(c, [1], sensors={}).send([(1, 0, t0 * 1000 + 100 * i, BASE) for i in range(20)]) != "ack":
    broken("the late samples were not taken")
until(t0 + 100)
a = c.alerts()[0]
say(a["standing"], a.get("standing_reason"), a.get("without"))
finish(not names(a), "25 s after the samples came, the alert names %d holes among them" % len(names(a)))

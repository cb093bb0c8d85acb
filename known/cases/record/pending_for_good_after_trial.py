"""A parted edge takes an alert to headquarters while its rule is put on trial. The alert never gets a snapshot id, or a standing.

Right: once the edge is back, headquarters has an id for it, and it is confirmed or withdrawn (A8, B22). With `control`, the limit is edited instead.
"""
from witness_rig import *

c = Rig(edges=3, turbines=1, before=Rig.firewall)
rule = c.rule("read oil temp 1 | critical if above 95")
c.settle()
time.sleep(5)
leader, hot = c.leader(), [1 << 60]
lone = next(e for e in c.edges if e != leader)
Source(c, c.kind_ids(), 1, 1, list(KINDS), "batch", lambda k, i, tick: (120 if k == "oil temp" and 0 <= tick - hot[0] < 150 else KINDS[k][3], 0), only=[lone])
time.sleep(5)
cuts = ["part %s,%s" % (lone, e) for e in c.edges if e != lone]
c.do(*cuts)
time.sleep(4)
c.must("PATCH", "/rules/%d" % rule, {"text": "read oil temp 1 | critical if above 130", "confirm": True} if CONTROL else {"trial": True})
time.sleep(4)
hot[0] = int(time.time() * 10)
alert = (wait(c.alerts, 25) or broken("the lone edge told of nothing"))[0]
c.do(*["un" + x for x in cuts])
now = lambda: c.get("/alerts/" + alert["id"])
ok = wait(lambda: now().get("snapshot") and not now()["active"], 75, 1)
a = now()
finish(bool(ok), "%.0f s after a fault of 15 s, its alert is %s, %s and %s, with snapshot id %s" % (time.time() - hot[0] / 10, a["state"], a["standing"], "active" if a["active"] else "ended", a.get("snapshot")))

"""One path between two of three edges breaks. Gateways publish MQTT at QoS 0 (as Sparkplug does), and each turbine overheats for 2 s.

Right: a sample is kept from 1 s after it reached an edge (B27), so every turbine has its alert once the path is back.
With `stay`, each gateway has only its own edge's address. With `control`, the same edge is parted from both others, which is the worse fault.
"""
from witness_rig import *

c = Rig(edges=3, turbines=9, before=Rig.firewall)
c.rule("read oil temp 1 | alert if above 95")
c.settle()
ids, hot = c.kind_ids(), [1 << 60]
read = lambda k, i, tick: (120 if k == "oil temp" and 0 <= tick - hot[0] < 20 else KINDS[k][3], 0)
gateways = [Unanswered(c, ids, 1, t, ["oil temp", "power"], "mqtt3", read, edge=(t - 1) // 3, only="stay" in sys.argv and [c.edges[(t - 1) // 3]]) for t in range(1, 10)]
time.sleep(12)
leader = c.leader()
one, other = [e for e in c.edges if e != leader]
cuts = ["part %s,%s" % (one, x) for x in [other] + [leader] * CONTROL]
t0 = time.time()
c.do(*cuts)
hot[0] = int(t0 * 10) + 35
time.sleep(20)
c.do(*["un" + x for x in cuts])
time.sleep(20)
hand = c.must("POST", "/snapshots", {"farm": 1, "sensors": "power", "at": iso(t0), "before_s": 3, "after_s": 25})["alert"]
wait(lambda: c.get("/alerts/" + hand["id"]).get("revision"), 90, 1) or broken("no record")
kept = {(r["stream"].split(".")[1], ns(r["time"])) for r in c.samples(hand)}
lost = {g.turbine: n for g in gateways if (n := sum(t0 <= m.at / 1e9 < t0 + 24 and g.outlived(m) > 1.5 and ("turbine%d" % g.turbine, m.at) not in kept for m in list(g.log) if m.acked))}
say("connections ended:", {g.turbine: [(round(at - t0, 1), e) for at, e, _ in g.errors] for g in gateways if g.errors})
say("the record says:", c.missing(hand), "coverage:", c.get("/rules/1")["coverage"])
found = {a["turbine"] for a in c.alerts()}
finish(not lost and len(found) == 9, "%d of 9 turbines have their alert; moments lost that an edge had had for over 1.5 s, by turbine: %s" % (len(found), lost))

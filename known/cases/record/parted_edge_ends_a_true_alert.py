"""An edge that is parted from the others, and hears no gateway, tells headquarters that a fault has passed, though it is there.

Three doors are open, under `critical if it is on`. Their gateway sends only changes. They are shut, one edge is parted from the other two,
and 4 s later they are opened again, well within the 10 s that the alerts need to end. The other two edges acknowledge that.
Right: all three alerts stay active, everywhere (B50, B20). `cut` parts the edge from headquarters too. `dies` has it never return.
With `control`, the edge is killed instead.
"""
from witness_rig import *
from trace_rig import receiver

c = Rig(edges=3, turbines=3, before=Rig.firewall)
c.rule("read door | critical if it is on | snapshot only door")
c.settle()
time.sleep(8)
leader = c.leader()
lone, other = [e for e in c.edges if e != leader]
doors = lambda v: write(c, leader, "".join("m,turbine=%d door=%d %d\n" % (t, v, time.time() * 1000) for t in (1, 2, 3)))
url, posts = receiver()
c.must("POST", "/webhooks", {"url": url, "events": ["alert_cleared"]})
doors(1)
wait(lambda: len(c.alerts()) == 3, 20) or broken("no alerts")
time.sleep(50)
doors(0)
time.sleep(0.5)
cuts = ["kill " + lone] if CONTROL else ["cut-off " + lone] if "cut" in sys.argv else ["part %s,%s" % (lone, x) for x in (leader, other)]
c.do(*cuts)
time.sleep(3.5)
doors(1)
active = lambda n=None: sorted(a["turbine"] for a in c.alerts(n) if a["active"])
time.sleep(30)
during = active()
say("active at headquarters:", during, "at the leader:", active(leader), "at the lone edge:", active(lone))
say([{k: a.get(k) for k in ("turbine", "standing", "cleared", "cleared_by", "end_unsure")} for a in c.alerts() if not a["active"]])
if "dies" in sys.argv:
    c.do("kill " + lone, "link-down 1")
    time.sleep(20)
    c.do("link-up 1")
else:
    c.do(*[x.replace("kill", "restart").replace("cut-off", "reconnect").replace("part", "unpart") for x in cuts])
time.sleep(25)
told = sum(json.loads(p[4])["event"] == "alert_cleared" for p in posts)
finish(len(during) == len(active()) == 3 and not told, "3 doors stand open; headquarters had %d alerts active 30 s on, and %d at the end (the farm %d); %d were announced as cleared" % (len(during), len(active()), len(active(leader)), told))

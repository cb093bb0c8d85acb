"""cable-7 with a freeze. Two Sparkplug nodes behind the manual's bridge have their doors open from -15 to 25 s. At 0 s the bridge's edge is frozen for 15 s, or SECONDS. Takes 100 s.

Right (promises 8 and 4; gateways.md: "known through its move"): both alerts of `for 35s`. `control`: it is killed, and stays away.
"""
from cable_lib import *
c = Cluster(turbines=2, sensors="name,unit,hz,kind,on change\noil temp,°C,10,,\ndoor,,1,switch,yes\n")
broker, port, used = bridge(c)
k = int(time.time()) + 36
for n in 1, 2:
    Node(c, n, lambda t: {"oil temp": 120 if 3 <= t - k < 4 else 60, "door": int(-15 <= t - k < 25)}, periodic=["oil temp"], broker=port, keep_alive=5)
c.rule("read door | alert if above 0.5 for 35s", "door"), c.rule(HOT + " | snapshot door", "hot")
until(k)
e = used()
if not CONTROL:
    c.do("pause " + e), until(k + int((sys.argv + [15])[1])), c.do("resume " + e)
else:
    c.do("kill " + e)
until(k + 58)
got = [(a["rule_name"], round(ts(a["time"]) - k), a["state"], c.missing(a)) for a in c.alerts()]
oil = sum(r["value"] > 50 for r in c.samples(c.alerts()[0]))
broker.terminate()
finish([g[:2] for g in got[2:]] == [("door", 20)] * 2, "from %s to %s; a record has %d oil samples; alerts: %s" % (e, used(), oil, got))

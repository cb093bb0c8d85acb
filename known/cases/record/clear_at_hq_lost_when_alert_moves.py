"""A clear at headquarters is answered 200, and then does nothing, if late input has moved its alert while the link was down.

`clear manually`. A gateway's live samples raise an alert, and the fault passes. The link goes down, and the backlog moves the alert 6 s earlier.
A person clears it at headquarters, and the link returns.
Right: "If late input moves the alert, the clear goes with it" (docs/api.md), so nothing is active. With `control`, the backlog comes after the link's return.
"""
from ws import *

control = "control" in sys.argv
c = Cluster(edges=1, turbines=1, relays=True)
c.rule(HOT + " | clear manually")
c.settle()
t0, held = time.time() + 8, [True]
hot = lambda n, s, t: 120 if s == "oil_temp" and t0 + 2 <= t < t0 + 10 else None
Gateway(c, [1], value=lambda n, s, t: "none" if t0 <= t < t0 + 8 else hot(n, s, t))
Gateway(c, [1], value=lambda n, s, t: hot(n, s, t) if t0 <= t < t0 + 8 else "none", offline=lambda t: held)
first = (wait(c.alerts, 40) or broken("no alert"))[0]
time.sleep(4)
c.do("link-down 1")
c.must("POST", "/alerts/clear", {"alerts": [first["id"]], "note": "crew has been"})
if not control:
    held.clear()
time.sleep(20)
c.do("link-up 1")
time.sleep(15)
held.clear()
time.sleep(20)
every = c.get("/alerts")["alerts"]
say([(round(ts(a["time"]) - t0, 1), a["standing"], a["active"], a.get("cleared_by"), a.get("waits_for_farm")) for a in every])
finish(not any(a["active"] for a in every), "%d alert is active after the person's clear" % sum(a["active"] for a in every))

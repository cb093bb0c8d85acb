#!/usr/bin/env python3
"""A gateway leaves out five samples in an alert's window. Once that gap is final, a trial rule counts over 100,000 alerts, so the farm forgets the alert.
Then the gateway sends those five. Right: the records become complete, since late input revises the farm's last 20,000 snapshots.
With `control` the trial counts nothing. Up to 20 minutes, one core."""
from summit_rig import *
c = Cluster(5, 1000)
rules = c.rules("read probe | alert if above 90", "read probe | rolling max 2s | alert if above 90")
c.must("POST", "/rules", {"text": "read temps | alert if above 90 | clear after 1s", "confirm": True, "trial": True})
GAP, flood = range(50, 55), mp.RawValue("l", 10**9)
c.start(lambda f, t, k: flood.value <= k < flood.value + 90 and k % 4 == 0, lambda f, t, k: None if t == 1 and k in GAP else t == 1 and k == 30)
def records():
    got = [(a["rule"], a["state"], a.get("revision"), [(m["reason"], m.get("open")) for m in c.get("/alerts/%s/snapshot" % a["id"]).get("missing") or []]) for a in c.alerts()]
    c.say(got); return got
c.until(80); records()
if not wait(lambda: not c.get("/fleet")["farms"][0].get("open_cuts"), 1100, 2): broken("the cut stays open")
records()
if "control" not in ARGS:
    flood.value = int(c.now()) + 2
    if not wait(lambda: not (c.get("/alerts", c.edges[1]) or {"alerts": 1}).get("alerts"), 240, 2): broken("the farm forgets nothing")
tls = ssl.create_default_context(cafile=c.dir / "f1-sim-1/data/credentials/ca.pem"); tls.check_hostname = False
h = http.client.HTTPSConnection(c.nodes[c.edges[0]]["influx"]["dial"], context=tls)
h.request("POST", "/api/v2/write", "".join("m,turbine=1 probe=20 %d\n" % ((int(c.t0) + k) * 10**9) for k in GAP), {"Authorization": "Token " + c.secrets[1]})
c.say("the late samples got", h.getresponse().status)
for _ in range(arg("looks", 8)):
    time.sleep(15); got = records()
    if all(g[1] == "complete" for g in got): break
finish(len(got) == 2 and all(g[1] == "complete" for g in got), str(got))

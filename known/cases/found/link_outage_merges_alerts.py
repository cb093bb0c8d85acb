#!/usr/bin/env python3
"""warden-2 again, where it is the farm's link that is away, and not the receiver. 26 turbines overheat, 2 s apart, while the link is down.
That is no flood: with the link up, each has a message of its own.
Right: once the link is back, every one of those alerts is named in some alert_raised message. `control` leaves the link up. Takes 100 s.
"""
from warden_rig import *

N = 26
c = Fleet(turbines=N)
c.rule(ws.HOT)
ear = Ear()
c.must("POST", "/webhooks", {"url": ear.url, "name": "orders", "events": ["alert_raised"]})
c.send()
time.sleep(3)
CONTROL or c.do("link-down 1")
for n in range(1, N + 1):
    c.hot.add((1, n))
    time.sleep(2)
CONTROL or c.do("link-up 1")
wait(lambda: len(c.alerts()) == N, 90) or broken("headquarters lacks alerts")
wanted = {a["id"] for a in c.alerts()}
wait(lambda: wanted <= set(ear.alerts("alert_raised")), 25)
say("messages, as (count, alerts named):", [(m["count"], len(m["alerts"])) for _, _, m in ear.posts])
lost = wanted - set(ear.alerts("alert_raised"))
finish(not lost, "%d of %d are in no message" % (len(lost), N))

"""K56, K57, K59, K37: with two edges of three dead, some alerts wait for the quorum, and Fleet says that the link is down.

Faults begin 25 s into an outage of 70 s. Turbines 1 to 6 have a batch gateway each, and 7 to 12 share one on line protocol.
Right: each alert is on the last edge's feed within 5 s of being due. `control` kills one edge only.
"""

from fleet import *

c = Fleet(hq=1, edges=3, turbines=12)
ids = c.kind_ids()
rules = {
    c.rule(text): name
    for name, text in {
        "limit": "read power | alert if above 3000",
        "silent": "read rotor speed | only farm 1 turbines 1 to 6 | alert if silent for 5s",
        "gate": "read brake temp | only while door is on | alert if above 90",
        "door": "read door | alert if it is on",
    }.items()
}
c.settle()
last, t0 = c.edges[0], int(time.time()) + 20
feed, at = c.feed(last), t0 + 25


def reader(n):
    def read(k, i, tick):
        on = tick >= at * 10
        if k == "rotor speed" and n == 2 and on:
            return None
        return {("power", 1): 3200 if on else 1000, ("brake temp", 3): 120 if on else 40, ("door", 3): 1, ("door", 4): int(on)}.get(
            (k, n), KINDS[k][3]
        ), 0

    return read


for n in range(1, 7):
    Source(
        c,
        ids,
        1,
        n,
        [k for k in KINDS if k != "door"],
        "batch",
        reader(n),
        only=[last],
        offline=lambda t, n=n: n == 5 and at <= t < at + 10,
    )
    Source(c, ids, 1, n, ["door"], "mqtt5", reader(n), only=[last], slot=1)
Gateway(c, list(range(7, 13)), sensors={"power": 1000}, value=lambda n, s, t: 3200 if n == 7 and t >= at else None, urls=[last], timeout=10)
until(t0)
dead = c.edges[1:2] if "control" in sys.argv else c.edges[1:]
c.do(*["kill " + e for e in dead])
until(t0 + 70)
say("Fleet says that the link is up (K37):", c.get("/fleet")["farms"][0].get("link_up", False))
c.do(*["restart " + e for e in dead])
until(t0 + 95)
late = 0
for what, rule, n, due in (
    ("a limit, batch", "limit", 1, at),
    ("a sensor's silence (K56)", "silent", 2, at + 5),
    ("a gateway's silence (K56)", "silent", 5, at + 5),
    ("a gated limit (K57)", "gate", 3, at),
    ("a switch (K57)", "door", 4, at),
    ("a limit, line protocol (K59)", "limit", 7, at),
):
    shown = min((t for t, _, a in feed if rules[a["rule"]] == rule and a["turbine"] == n and ts(a["time"]) > at - 1), default=1e18)
    say(what + ":", "never" if shown == 1e18 else "shown %.1f s after it was due" % (shown - due))
    late += shown - due > 5
finish(not late, "%d of 6 alerts were over 5 s late" % late)

"""48 gateways on the batch protocol fall silent just as their edge, whose disk is slow, loses power. Edge 3 is then cut off for 22 s, and edge 1 restarts.
On edge 3's return their `silent` alerts are confirmed, with no `without`. After 34 s the gateways return with their backlogs. `control` leaves out edge 3's cut.
The slow disk only widens a race, which also shows without it.

Right (promise 8): silence is judged on arrival times, which a backlog can't change, so no such alert is withdrawn.
"""
from fleet import *

N = 48
c = Fleet(1, 1, 3, N)
ids = c.kind_ids()
c.rule("read rotor speed | alert if silent for 8s")
c.settle()
k = int(time.time()) + 8
feed = c.feed("hq-1")
for t in range(1, N + 1):
    Source(c, ids, 1, t, ["rotor speed", "power"], "batch", lambda kind, i, tick: (12 + tick % 10000 / 1e5, 0),
           phase=t * 2 * 10**6, edge=0, direct=True, offline=lambda x: k + 0.02 <= x < k + 34)
until(k - 1)
c.must("POST", "/faults", {"type": "slow_disk", "delay_s": 1.5, "seconds": 5}, c.edges[0])
for at, verb, edge in (0, "power-off", 1), (2.8, "cut-off", 3), (3.6, "restart", 1), (25, "reconnect", 3):
    if edge == 1 or "control" not in sys.argv:
        until(k + at)
        c.do("%s f1-edge-%d" % (verb, edge))
until(k + 46)
sure = {a["id"] for _, _, a in feed if a["standing"] == "confirmed" and not a.get("without")}
found = c.get("/alerts")["alerts"]
if len(found) < N:
    broken("only %d alerts" % len(found))
wrong = [a for a in found if a["id"] in sure and a["standing"] == "withdrawn"]
for a in wrong[:1]:
    say([(round(t - k, 1), round(ts(b["time"]) - k, 2), b["standing"], bool(b.get("without"))) for t, _, b in feed if b["turbine"] == a["turbine"]])
finish(not wrong, "%d of %d confirmed alerts were withdrawn" % (len(wrong), len(sure)))

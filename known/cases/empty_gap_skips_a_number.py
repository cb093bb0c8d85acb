"""A partial record skips a sequence number between two neighbouring samples, where a listed span held no sample.

Line protocol sensors sample every 10 s. Two snapshots by hand bring all but 2 s between two samples to headquarters. The link goes down,
and a third asks for the whole time. It is saved as partial after five minutes, and has every sample.
Right: its numbers rise by one (promise 6; docs/snapshots.md passes over "as many numbers in each missing span as the declared rate gives").
`control` leaves the link up.
"""

from ws import *

c = Cluster(turbines=1, sensors=SENSORS.replace(",10,", ",0.1,"), relays=True)
t0 = int(time.time()) // 10 * 10 - 100
g = Gateway(c, [1], sensors={})
if g.send([(1, 0, (t0 + 10 * i) * 1000, BASE) for i in range(10)]) != "ack":
    broken("the samples were not taken")


def take(key, a, b, limit):
    found = c.must("POST", "/snapshots", {"key": key, "farm": 1, "turbines": [1], "at": iso(t0 + b), "before_s": b - a, "after_s": 0})[
        "alert"
    ]
    if not wait(lambda: (c.get("/alerts/" + found["id"]) or {}).get("revision"), limit, 1):
        broken("no record of " + key)
    return c.get("/alerts/" + found["id"])


take("a", 15, 44, 30), take("b", 46, 75, 30)
if "control" not in sys.argv:
    c.do("link-down 1")
whole = take("c", 15, 75, 310)
rows = [r for r in c.samples(whole) if r["stream"] == c.samples(whole)[0]["stream"]]
say(whole["state"], c.missing(whole), [(round(ts(r["time"]) - t0), r["seq"]) for r in rows])
skips = sum(int(b["seq"]) - int(a["seq"]) != 1 for a, b in zip(rows, rows[1:]))
if len(rows) != 6:
    broken("%d samples" % len(rows))
finish(not skips, "%d numbers were skipped between samples that follow one another" % skips)

"""K11: a backlog from a clock that is 2.5 s fast is dated again, which withdraws a confirmed alert that had no `without`.

The clock steps while the gateway is cut off for 70 s. Its backlog then comes oldest first, 5 s of it at a time.
So short a jump in its times passes for the pause of a slow sensor.
Right: no alert is withdrawn after it was confirmed on whole input. `control` has a right clock.
"""

from ws import *

c = Cluster()
c.rule("read oil temp | alert if above 95 | clear after 1s")
c.settle()
feed, t0 = c.feed(c.edges[0]), int(time.time()) + 15
Gateway(
    c,
    [1],
    value=spikes({1: [t0 + 15]}),
    skew=lambda t: 2.5 * (t >= t0 + 1 and "control" not in sys.argv),
    offline=lambda t: t0 <= t < t0 + 70,
    pace=50,
    flush=1,
)
until(t0 + 125)
sure = {a["id"] for _, _, a in feed if a.get("standing") == "confirmed" and not a.get("without")}
for t, kind, a in feed:
    say("%+.1f s:" % (t - t0), kind, "alert of %+.1f s" % (ts(a["time"]) - t0), a.get("standing"), a["state"], len(a.get("without") or []))
gone = {a["id"] for _, _, a in feed if a.get("standing") == "withdrawn"} & sure
finish(feed and not gone, "%d confirmed alerts with no `without` were withdrawn" % len(gone))

"""K59: with two edges of three dead, a gateway that waits for its answer sends no more, and its alert waits for the quorum.

The fault begins 10 s into an outage of 30 s. Right: the alert is on the last edge's feed within 5 s. `control` kills one edge only.
"""

from fleet import *

c = Fleet(hq=1, edges=3, turbines=1)
c.rule("read power | alert if above 3000")
c.settle()
last, t0 = c.edges[0], int(time.time()) + 10
feed, at = c.feed(last), t0 + 10
Gateway(c, [1], sensors={"power": 1000}, value=lambda n, s, t: 3200 if t >= at else None, urls=[last], timeout=10, batch=10)
until(t0)
dead = c.edges[1:2] if "control" in sys.argv else c.edges[1:]
c.do(*["kill " + e for e in dead])
until(t0 + 30)
c.do(*["restart " + e for e in dead])
until(t0 + 55)
late = min((t for t, _, _ in feed), default=float("inf")) - at
finish(late <= 5, "the alert was shown %.0f s after its sample" % late)

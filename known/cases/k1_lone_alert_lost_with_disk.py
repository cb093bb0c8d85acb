"""K1: an alert that only a cut-off edge has shown disappears if that edge then loses its disk, and its gateway its buffer.

Right: every alert that a feed showed is listed at headquarters. `control` restarts the edge with its disk.
"""

from fleet import *

c = Fleet(hq=1, edges=3, turbines=2)
ids = c.kind_ids()
c.rule(HOT)
c.settle()
lone, t0 = next(e for e in c.edges if e != c.leader()), int(time.time()) + 5
feed = c.feed(lone)
g = Source(
    c, ids, 1, 1, ["oil temp"], "batch", lambda k, i, tick: (120 if i == 1 and tick >= (t0 + 6) * 10 else 60, 0), direct=True, only=[lone]
)
until(t0)
c.do("cut-off " + lone)
wait(lambda: feed, 20) or broken("the lone edge raised nothing")
g.running = False
c.do(("kill " if "control" in sys.argv else "wipe ") + lone, "reconnect " + lone, "restart " + lone)
found = wait(lambda: c.get("/alerts/" + feed[0][2]["id"]), 40)
finish(found, "the alert that the edge showed is %s headquarters" % ("at" if found else "not at"))

"""An HQ whose disk something else keeps full comes back from one restart, and not from the next.

The data folder is a tmpfs. It is filled, HQ restarts, the other writer fills what is free again, and HQ restarts again.
With `control` it restarts only once. Takes 30 s, and needs root.

Right: HQ starts, and serves what it has.
"""

from installed import *

c = Fleet(hq=1, edges=0)
c.halt("hq1")
c.tmpfs("hq1", 400)
c.start("hq1")
c.ready("hq1")
time.sleep(8)
for restart in range(1 if "control" in sys.argv else 2):
    c.fill("hq1")
    c.halt("hq1")
    c.fill("hq1")
    c.start("hq1")
    up = wait(lambda: c.get("/alerts") is not None, 15)
    say("restart", restart + 1, "answers" if up else open(c.path("hq1", "log")).read().splitlines()[-1])
finish(up, "HQ answers" if up else "HQ does not start")

"""A change that a browser or curl has given up at a frozen machine is carried out when that wakes.

Headquarters is paused, asked for a shelf with no `Expect: 100-continue`, and given up on. Five tries, since the machine may notice the hang-up first.
With `control`, nothing is asked.

Right (promise 12): there is no shelf, since every request failed.
"""

from ws import *

c = Cluster(edges=1, turbines=1)
rule = c.rule(HOT)
for _ in range(5):
    c.do("pause hq-1")
    time.sleep(0.5)
    if "control" not in sys.argv:
        c.call("POST", "/shelves", {"rule": rule, "reason": "crew at work", "until": iso(time.time() + 3600)}, timeout=1)
    c.do("resume hq-1")
    time.sleep(2)
shelves = c.must("GET", "/shelves")
finish(not shelves, "%d requests that had failed were carried out" % len(shelves))

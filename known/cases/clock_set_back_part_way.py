#!/usr/bin/env python3
"""Three gateways' clocks are fast, and are then set back, but stay a little fast: from 10 s to 3 s, from 30 s to 4 s, and from 30 s to 20 s.
Their samples come live. The oil overheats 20, 60 and 100 s after the step. Takes 4 minutes.

Right (promises 6 and 8; docs/gateways.md, a clock that "is set back": "After three messages and 2 s at a steady pace, the sensors get the
offset that those prove"): each turbine has three alerts at the true times, within 2 s, and none is withdrawn.
`control`: the clocks have their second error from the start.
"""

from wires import *

ERRORS, HEATS = {1: (10, 3), 2: (30, 4), 3: (30, 20)}, (20, 60, 100)
c = Cluster(turbines=3)
c.rule(HOT)
c.settle()
k = int(time.time()) + 40
for n, (before, after) in ERRORS.items():
    Gateway(
        c,
        [n],
        value=spikes({n: [k + t for t in HEATS]}),
        skew=lambda t, before=before, after=after: before if t < k and not CONTROL else after,
        flush=0.3,
        edge=0,
    )
until(k + 175)
alerts = c.get("/alerts?limit=1000")["alerts"][::-1]
for n in ERRORS:
    say(ERRORS[n], [(round(ts(a["time"]) - k, 1), a["standing"], a["state"]) for a in alerts if a["turbine"] == n])
stand = [ts(a["time"]) - k for a in alerts if a["standing"] != "withdrawn"]
right = sum(any(abs(t - h) < 2 for h in HEATS) for t in stand)
finish(
    right == len(alerts) == 9,
    "%d of 9 alerts stand at their true times, %d at false ones, and %d are withdrawn"
    % (right, len(stand) - right, len(alerts) - len(stand)),
)

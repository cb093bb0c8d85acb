"""An import that declares a gateway's periodic sensors slower than 0.5 Hz makes its report-on-change values unknown until they next change.

A gateway sends a sample every 2.5 s, and has reported a door as open. The catalogue says 1 Hz, and an import puts that right. The gateway never pauses.
The rotor is then too fast. Right: the door is still known, `only while door is on` rings, and `silent` doesn't. `control` declares 0.4 Hz from the start.
"""

from wires import *

TRUE = DOOR.replace(",10,", ",0.4,")
c = Cluster(turbines=1, sensors=TRUE if CONTROL else DOOR.replace(",10,", ",1,"))
t0 = int(time.time() / 5) * 5 + 10
spin = lambda n, s, t: 30 if s == "rotor_speed" and t0 + 40 <= t < t0 + 50 else None
g = Gateway(c, [1], every=25, value=spin, extra=changes((t0, 0, 1)))
until(t0 + 1)
door = c.rule("read door | alert if it is on")
gated = c.rule("read rotor speed | only while door is on | alert if above 20")
silent = c.rule("read door | alert if silent for 20s")
until(t0 + 15)
if probe(c, door, 1) != 1:
    broken("the door is not known to be open")
c.catalog(TRUE.replace(",200,", ",210,"), 1)
until(t0 + 65)
if g.errors:
    broken("the gateway had errors: %s" % g.errors[:1])
count = collections.Counter(a["rule"] for a in c.alerts())
reads = probe(c, door, 1)
finish(
    (reads, count[gated], count[silent]) == (1, 1, 0),
    "50 s after the import the door reads %s, the gated rule has %d of 1 alerts, and `silent` has %d" % (reads, count[gated], count[silent]),
)

"""`for` on a report-on-change sensor is only looked at on whole seconds, so a fault that outlasts it by up to a second is missed.

Under `alert if it is on for 1s` and `for 500ms`, a switch is on for 1.7 s on turbine 1, and for 0.7 s on turbine 2, each from 0.2 s after a whole second.
Right: three alerts, since both changes have their exact times and the value holds between them.
`control` has the same pulses begin 0.2 s earlier and 0.2 s later, so that a whole second lies in their last part.
"""

from ws import *

c = Cluster(turbines=2, sensors=DOOR)
long, short = c.rule("read door | alert if it is on for 1s"), c.rule("read door | alert if it is on for 500ms")
c.settle()
t0 = int(time.time()) + 6
one, two = (t0, t0 + 0.4) if "control" in sys.argv else (t0 + 0.2, t0 + 0.2)
Gateway(c, [1], extra=changes((t0 - 4, 0, 0), (one, 0, 1), (one + 1.7, 0, 0)))
Gateway(c, [2], extra=changes((t0 - 4, 0, 0), (two, 0, 1), (two + 0.7, 0, 0)))
until(t0 + 10)
missed = {(long, 1), (short, 1), (short, 2)} - {(a["rule"], a["turbine"]) for a in c.alerts()}
say("missed, as (rule, turbine):", sorted(missed))
finish(not missed, "%d of 3 alerts were missed" % len(missed))

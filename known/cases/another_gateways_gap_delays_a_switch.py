"""A door has a gateway of its own, on MQTT. Another, on line protocol, sends the turbine's periodic sensors, but only for 1 s in every 10.
The door opens. Takes 65 s. With `control` the other gateway has no gaps.

Right: the door's alert reads nothing of the other gateway, so it is confirmed at once.
"""

from sheets import *

c = Cluster(turbines=1, sensors=DOOR)
c.rule("read door | alert if is on")
c.settle()
k = int(time.time()) + 45
Gateway(c, [1], "mqtt5", sensors={}, extra=changes((k - 43, 0, 0), (k, 0, 1)))
Gateway(c, [1], value=lambda n, s, t: None if "control" in sys.argv or (t - k) % 10 >= 9 else "none")
until(k + 15)
got = [a["standing"] for a in show(c, k)]
finish(got == ["confirmed"], "15 s after the door opened, its alert is %s (right: ['confirmed'])" % got)

"""A gateway is silent from 0 to 30 s. At 15 s, an import moves its sensor to another component. Takes 60 s.

Right (promise 8): an alert for 20 s of silence. `control`: there is no import.
"""
from wire_lib import *
sheet = "name,component,unit,hz\noil temp,%s,°C,10\n"
c = Cluster(turbines=1, sensors=sheet % "gearbox")
k = int(time.time()) + 12
Gateway(c, [1], sensors={"oil_temp": 60}, value=lambda n, s, t: "none" if 0 <= t - k < 30 else None)
c.rule("read oil temp | alert if silent for 20s"), c.settle()
until(k + 15), CONTROL or c.catalog(sheet % "rotor", 1)
until(k + 42)
finish(len(c.alerts()) == 1, "%d of 1 alerts" % len(c.alerts()))

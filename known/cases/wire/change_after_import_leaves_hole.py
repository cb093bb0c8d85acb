"""An import moves the door to another component at 0 s. Ten turbines' doors, shut for long, open within the next 1.5 s. Takes 100 s.

Right (promise 4): complete records. `control`: they open from 5 s on.
"""
from wire_lib import *
sheet = "name,component,unit,hz,kind,on change\noil temp,gearbox,°C,10,,\ndoor,%s,,1,switch,yes\n"
c = Cluster(turbines=10, sensors=sheet % "tower")
c.rule("read door | alert if above 0.5 for 3s"), c.settle()
k = int(time.time()) + 42
opens = lambda n: 4 + n + 50 * CONTROL
Gateway(c, range(1, 11), sensors={"oil_temp": 60}, extra=lambda n, t: [(t, {"door": int(t > k)})] * (round(10 * (t - k)) in (-400, opens(n))))
until(k), c.catalog(sheet % "nacelle", 10)
until(k + 55)
got = [(a["turbine"], a["state"], c.missing(a)) for a in c.alerts() if a["state"] != "complete"]
finish(len(c.alerts()) == 10 and not got, "of %d records, these are not complete: %s" % (len(c.alerts()), got))

"""All clocks are right. An OPC UA server has each change of its controller DELAY seconds (default 1.1) after the change's source time. The oil (1 Hz, `on change` empty) is steady, but for being hot from 0 to 8 s and from 30 to 38 s.
`ahead`: instead the controller's clock is an hour ahead. Takes 110 s.

Right (promise 8): two alerts of `for 5s`, which both end, and no silence. `control`: no delay.
"""
from cable_lib import *
k = 9e9
delays = [0] if CONTROL else [-3600] if "ahead" in sys.argv else [float(x) for x in sys.argv[1:]] or [1.1]


def server(delay):
    class Late(OpcUa):
        def set(self, name, value, status, t):
            super().set(name, value, status, t - delay)
    return Late(lambda t: {"oil": 60 + 60 * (0 <= t - k < 8 or 30 <= t - k < 38), "p": t % 7}, periodic=["p"]).start()


sheet = "name,unit,hz,kind,on change,node\noil temp,°C,1,,,ns=1;s=oil\npower,kW,10,,no,ns=1;s=p\n"
c = Cluster(turbines=len(delays), sensors=sheet)
read_directly(c, sheet, [server(d) for d in delays])
time.sleep(5)
c.rule("read oil temp | alert if above 95 for 5s", "hot"), c.rule("read oil temp | alert if silent for 10s", "silent")
k = int(time.time()) + 35
until(k + 72)
show(c, k)
for a in c.get("/alerts")["alerts"] or []:
    if ts(a["time"]) < k + 20: say(a["turbine"], c.missing(a), [(round(ts(r["time"]) - k, 1), r["value"]) for r in c.samples(a) or [] if r["value"] > 50 and -5 < ts(r["time"]) - k < 25])
got = [(a["rule_name"], round(ts(a["time"]) - k), a["standing"], a["active"]) for a in c.alerts()]
finish([(g[0], g[3]) for g in got] == [("hot", False)] * 2 * len(delays), "two ended alerts are due for each turbine; got %s" % got)

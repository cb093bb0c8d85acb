"""Three OPC UA servers, with only report-on-change nodes, go on sampling while their answers are held up for 6 s, as by the network. Takes 80 s.
Turbine 1's oil is hot throughout, 2's for 12 s around the stall, and 3's for 1 s within it. With `control` nothing is held up, and with `first` or `second` only that session.

Right (promise 8): the alerts are those of the control.
"""
from inlet_devices import *
sheet = "name,unit,hz,on change,node\noil temp,°C,10,yes,ns=1;s=oil\npump,,10,yes,ns=1;s=pump\n"
k = 9e9
servers = [OpcUa(lambda t, a=a, b=b: {"oil": 120 if a <= t - k < b else 60, "pump": 1}).start() for a, b in ((-12, 99), (-3, 9), (3, 4))]
c = Cluster(turbines=3, sensors=sheet)
c.rule("read oil temp | only while pump above 0.5 | alert if above 95"), c.rule("read oil temp | alert if above 95 for 10s")
read_directly(c, sheet, servers)
k = int(time.time()) + 22
for at, stalled in (0, not CONTROL), (6, False):
    until(k + at)
    for server in servers:
        for s in list(server.sessions.values())[slice(0, 1) if "first" in sys.argv else slice(1, 2) if "second" in sys.argv else slice(None)]:
            s["stalled"] = stalled
until(k + 45)
for a in c.get("/alerts")["alerts"]:
    say(a["rule"], a["turbine"], round(ts(a["time"]) - k, 1), a["standing"], a["state"], a.get("cleared") and round(ts(a["cleared"]) - k, 1), c.missing(a))
got = sorted((a["rule"], a["turbine"], round(ts(a["time"]) - k)) for a in c.alerts())
finish(got == [(1, 1, -12), (1, 2, -3), (1, 3, 3), (2, 1, -2), (2, 2, 7)], "%d of 5 alerts (rule, turbine, time): %s" % (len(got), got))

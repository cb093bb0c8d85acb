"""A Modbus controller answers in 20 ms. The sheet has oil temp at 10 Hz, a trip switch on change, and 120 scattered counters that are read once in 20 s.
That is 17 requests a second on each connection, of the 50 that it can answer. The oil overheats and the switch trips for 1.5 s, just after the counters fall due. Takes 80 s.

Right (docs/turbines.md: "An edge polls each sensor at its hz, and at least each second if it reports on change"): both alerts are raised, and the oil's record has its samples.
`control`: the counters are neighbours, so one request reads them.
"""
from wire_lib import *
SHEET = "name,unit,hz,kind,on change,register,register type\noil temp,°C,10,,,holding 0,int16\ntrip,,1,switch,yes,holding 2,int16\n"
SHEET += "".join("total %s%s,,0.05,,,holding %d,int16\n" % (chr(97 + i // 26), chr(97 + i % 26) + "x", 10 + i * (1 if CONTROL else 2)) for i in range(120))
k = 1e10
faulty = lambda t: k + 0.4 <= t < k + 1.9
device = Modbus(lambda t: [120 if faulty(t) else 60, 0, int(faulty(t))] + [7] * 300, delay=0.02).start()
c = Cluster(turbines=1, sensors=SHEET)
read_directly(c, SHEET, [device])
c.rule(HOT)
c.rule("read trip | critical if it is on")
c.settle()
k = (int(time.time() + 18) // 20 + 1) * 20
until(k + 12)
record = take(c, 1, k - 5, k + 5, "oil temp")
count, alerts = len(c.samples(record) or []), c.alerts()
say(c.get("/alerts/%s/snapshot" % record["id"]).get("missing"), c.get("/turbines/1/sensors?farm=1")["connections"])
polls = sorted(t for t, first, _ in device.requests if first == 0 and k - 5 < t < k + 10)
finish(len(alerts) == 2, "%d of 2 alerts; no edge asked for the 10 Hz oil temp for %.1f s; its record is %s, with %d of 101 samples" % (len(alerts), max(b - a for a, b in zip(polls, polls[1:])), record["state"], count))

"""Edges read a Modbus sensor whose value changes from one poll to the next, as vibration does. One edge that is neither writer nor standby is cut off for 60 s, and so polls by itself,
a moment after the others. Three peaks come that only the others' polls catch. Their alerts are confirmed, and a record is saved. The edge then comes back. Takes 2 minutes.

Right (promises 8 and 10; B12: later revisions "take no sample away"): the alerts stand, and every saved sample is still there. `control`: no edge is cut off.
"""
from wire_lib import *
SHEET = "name,unit,hz,register,register type\ntower vibration,mm/s,10,holding 0,int16\n"
k, first = 1e10, {}
def registers(t):
    if first.setdefault(threading.current_thread(), t) > k:  # The cut-off edge's request is answered 50 ms later.
        t += 0.05
    return [5000 if any(0 <= t - k - at < 0.05 for at in (14, 29, 44)) else 100 + int(t * 100) % 97]
device = Modbus(registers).start()
c = Cluster(turbines=1, sensors=SHEET, relays=True)
read_directly(c, SHEET, [device])
c.rule("read tower vibration | critical if above 1000")
c.settle()
time.sleep(14)
spare, = set(c.edges) - {x["edge"] for x in c.get("/turbines/1/sensors?farm=1")["connections"]}
k = int(time.time())
CONTROL or c.do("cut-off " + spare)
until(k + 47)
record = take(c, 1, k + 10, k + 46, "everything", 12)
rows = lambda a: {(r["time"], r["value"]) for r in c.samples(a)}
saved, before = rows(record), [a["standing"] for a in c.alerts()]
until(k + 60)
CONTROL or c.do("reconnect " + spare)
time.sleep(35)
lost, again, after = len(saved - rows(record)), len(saved - rows(take(c, 1, k + 10, k + 46, "everything", 15))), c.get("/alerts")["alerts"]
say([(round(ts(a["time"]) - k, 1), a["standing"], a.get("standing_reason"), a["state"], c.missing(a)) for a in after])
finish(not lost and not again and len(c.alerts()) == len(before), "alerts %s became %s; of %d samples of a %s record, %d are gone from its last revision, and %d from a new one" % (before, [a["standing"] for a in after], len(saved), record["state"], lost, again))

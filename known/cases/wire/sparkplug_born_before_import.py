"""A new turbine's Sparkplug device, called Hilltop, is born before the import that adds that name to the layout. It goes on sending oil temp at 10 Hz, at QoS 1 on MQTT 3.1.1,
and its node answers requests for a rebirth. 40 s after the import the oil overheats. Takes 70 s.
`numbered`: its edge node is called 1. `sensor`: the turbine is known, and the import adds the turbine state that its birth has, which gates the rule.

Right (promise 10: "A well-formed sample of a known sensor is never acknowledged and then dropped"): turbine 2 gets the alert. `control`: the import comes before the birth.
"""
from wire_lib import *
sensor, node = "sensor" in sys.argv, "1" if "numbered" in sys.argv else "scada"
SHEET, LAYOUT = SENSORS + "turbine state,control,1,,1,0,20,state,yes\n", "farm,turbine,turbine name\n1,1,Valley\n"
c = Cluster(turbines=1)
sheets(c, SENSORS if sensor else SHEET, LAYOUT + "1,2,Hilltop\n" * sensor)
def commission():
    sheets(c, SHEET, LAYOUT + "1,2,Hilltop\n")
    c.rule("read oil temp | only while producing | critical if above 95")
    c.settle()
CONTROL and commission()
c.settle()
m, asked = Mqtt(c, client="node"), []
read = m.read
m.read = lambda: (lambda p: (p[0] >> 4 == 3 and asked.append(1), p)[1])(read())
m.send(0x82, b"\0\1" + text("spBv1.0/farm/NCMD/" + node) + b"\0")
k, births = int(time.time()) + 5, -1
for i in range(-8, 100):
    if births < len(asked):
        births, seq = len(asked), 1
        m.publish("spBv1.0/farm/NBIRTH/" + node, payload(0, metric("bdSeq", 1, kind=8)))
        m.publish("spBv1.0/farm/DBIRTH/%s/Hilltop" % node, payload(1, metric("oil temp", 60, ms(), alias=1), metric("turbine state", 1, ms(), alias=2)))
    if i == 0 and not CONTROL:
        spawn(commission)
    until(k + i / 2)
    seq += 1
    m.publish("spBv1.0/farm/DDATA/%s/Hilltop" % node, payload(seq, *[metric(None, 120 if 80 <= i < 86 else 60, ms(k + i / 2) - 100 * j, alias=1) for j in (4, 3, 2, 1, 0)]))
say([(r["reason"], r["count"], r["message"]) for r in c.get("/turbines/2/sensors?farm=1")["refusals"]])
got = [a["turbine"] for a in c.alerts()]
finish(got == [2], "30 hot samples were acknowledged 40 s after the import; alerts on turbines %s of [2]; %d rebirths were asked for" % (got, len(asked)))

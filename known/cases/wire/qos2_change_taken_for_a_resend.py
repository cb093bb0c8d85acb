"""A gateway on a poor network sends a door's changes at QoS 2, with no times, and with the lowest free packet id. It follows MQTT 3.1.1 exactly.
The door opens, and shuts. Both times the connection breaks after PUBREC, and the PUBREL goes on the next one, which answers PUBCOMP.
25 s later the door opens again. That PUBLISH is lost with its connection, and is sent again with DUP. Takes a minute.

Right (promise 10; docs/gateways.md: "A message is taken once"): the door is open, with a second alert. `control`: no PUBREL is delayed.
"""
from wire_lib import *
c = Cluster(turbines=1, sensors=DOOR)
rule = c.rule("read door | critical if it is on")
c.settle()
def change(value, breaks, dup=0):
    m = Mqtt(c, client="door")
    m.send(0x34 | dup << 3, text("windsnap/1/door") + b"\0\1" + value)
    assert m.read()[0] == 0x50
    if breaks:
        m.close()
        m = Mqtt(c, client="door")
    m.send(0x62, b"\0\1")
    assert m.read()[0] == 0x70
    m.close()
time.sleep(8)
change(b"1", not CONTROL)
time.sleep(3)
change(b"0", not CONTROL)
time.sleep(25)
k = int(time.time())
change(b"1", False, dup=1)
until(k + 10)
record = take(c, 1, k + 3, k + 9, "door")
finish(len(c.alerts()) == 2, "the second opening got PUBCOMP; %d of 2 alerts; a %s record of the open door has %s" % (len(c.alerts()), record["state"], [r["value"] for r in c.samples(record)]))

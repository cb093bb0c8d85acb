"""A bridge carries a Sparkplug device that reports a door on change. The bridge's network stalls for 30 s, within its keep-alive, and loses nothing.
2 s into that the device dies, and its node says so with a dated DDEATH. The door opens. It is born again 24 s later. Takes 70 s.
`will`: nothing stalls. The node loses power, and the broker sends its NDEATH after the keep-alive, 22 s later.

Right (promises 4 and 6; docs/gateways.md: after a death, values are unknown): a record of the dead time is partial, or has the door as unsure.
`control`: the death arrives at once.
"""
from wire_lib import *
c = Cluster(turbines=1, sensors=DOOR)
c.rule("read door | alert if it is on")
c.settle()
m, k = Mqtt(c, client="bridge"), int(time.time()) + 12
will = "will" in sys.argv and not CONTROL
born = lambda: ("NBIRTH/gw", payload(0, metric("bdSeq", 1, kind=8)))
door = lambda seq, v: ("DBIRTH/gw/T1", payload(seq, metric("door", v, ms(), kind=11, alias=1)))
send = lambda *all: [m.publish("spBv1.0/farm/" + t, p, 0) for t, p in all]
send(born(), door(1, 0))
until(k + 2)
if will:
    until(k + 24)
    send(("NDEATH/gw", metric("bdSeq", 1, kind=8)))
    until(k + 26)
    send(born(), door(1, 1))
else:
    queue = [("DDEATH/gw/T1", payload(2))]
    if CONTROL:
        send(queue.pop())
    until(k + 26)
    queue.append(door(3, 1))
    until(k + 30)
    send(*queue)
until(k + 38)
record = take(c, 1, k + 10, k + 18, "door")
values, unsure = [r["value"] for r in c.samples(record) or []], c.get("/alerts/%s/snapshot" % record["id"]).get("unsure")
finish(record["state"] == "partial" or unsure, "the device was dead, with its door open: a %s record has the door as %s, unsure: %s" % (record["state"], values, bool(unsure)))

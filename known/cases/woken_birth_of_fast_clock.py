#!/usr/bin/env python3
"""A Sparkplug node's edge is frozen. Meanwhile its device comes back online, and it sends a DBIRTH into that connection. At its keep-alive it
hangs up, connects to another edge, and is born there with `running` on. It stays connected. The frozen edge wakes after 10 s.
Then the oil overheats, under a rule with `only while running is on`. Takes 90 s.

Right (docs/gateways.md: a lost connection doesn't count "once the node has had a birth on another connection"; C17, promises 4 and 8): the alert comes.
The node's clock is 10 s fast. `control`: its clock is right.
"""

from wires import *

c = Cluster(turbines=1, sensors=SENSORS + "running,control,1,,1,0,1,switch,yes\n")
gated, plain = c.rule("read oil temp | only while running is on | critical if above 95"), c.rule(HOT + " | snapshot running")
c.settle()
edge = next(i for i, e in enumerate(c.edges) if e != c.leader())
other = (edge + 1) % 3
k = int(time.time()) + 38
g = Gateway(c, [1], value=spikes({1: [k]}, 5), edge=other)
since = ms() - 600000  # When the turbine started.
FAST = 0 if CONTROL else 10000
payload = lambda seq, *metrics: number(1, ms() + FAST) + b"".join(metrics) + number(3, seq)


def connect(edge):
    m = Mqtt(c, edge, keep_alive=0)
    m.publish("spBv1.0/site/NBIRTH/plc", payload(0), qos=0)
    m.publish("spBv1.0/site/DBIRTH/plc/T1", payload(1, metric("running", 1, since, 11)), qos=0)
    return m


m = connect(edge)
time.sleep(5)
c.do("pause " + c.edges[edge])
m.publish("spBv1.0/site/%s/plc/T1" % ("DBIRTH"), payload(2, metric("running", 1, since, 11)), qos=0)
time.sleep(4)
m.close()
m = connect(other)
time.sleep(6)
say("before the waking the gated rule reads", probe(c, gated, 1, c.edges[other]))
c.do("resume " + c.edges[edge])
until(k + 45)
records = c.alerts(query="&rule=%d" % plain)
if not records:
    broken("the plain rule did not alert")
got = len(c.alerts(query="&rule=%d" % gated))
say("now it reads", probe(c, gated, 1), "| the plain rule's record:", records[0]["state"], c.missing(records[0]))
finish(got == 1, "the node is connected and has reported its state; the gated rule raised %d alerts (right: 1)" % got)

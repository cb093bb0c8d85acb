"""A gateway sends OPC Classic's quality 192. It is then moved to OPC UA, where 0 is good. Every edge is restarted, and its token
is revoked and issued again under the same name. The oil is at 120, with quality 0. Takes 60 s. With `control` it never sent 192.

Right: something short of renaming the gateway lets its good samples count again, so the alert is raised.
"""
from wires import *
c = Cluster(turbines=1, edges=1)
c.rule(HOT)
c.settle()
def send(value, quality, seconds):
    got = []
    for _ in range(seconds * 5):
        got.append(write(c, "oil_temp,turbine=1 value=%d,quality=%di %d\n" % (value, quality, time.time() * 1000), 0, timeout=3)[0])
        time.sleep(0.2)
    return collections.Counter(got)
say(send(60, 0 if CONTROL else 192, 3))
c.do("kill " + c.edges[0])
c.do("restart " + c.edges[0])
c.settle()
tokens = c.get("/tokens")
for t in tokens["tokens"] if isinstance(tokens, dict) else tokens:
    if t["name"] == "gw":
        say(c.call("DELETE", "/tokens/%s" % t["name"]))
c.gateway_token = c.must("POST", "/tokens", {"name": "gw", "role": "gateway", "farm": 1})["secret"]
c.settle()
answers = send(120, 0, 15)
finish(c.alerts(), "%d of 1 alerts; the writes got %s" % (len(c.alerts()), dict(answers)))

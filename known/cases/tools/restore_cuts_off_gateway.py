"""A restore of HQ cuts off a farm's gateway whose token is newer than the backup, so the farm stops alerting.

After a backup, the gateway gets a new token and its old one is revoked. HQ is restored, the farm connects, and the accounts are confirmed. A turbine then overheats.
Takes about a minute. With `control`, the backup is taken after the change of token.

Right: "gateways are not cut off" (F20), and the fault raises its alert.
"""
from chore_lib import *
c = Fleet(turbines=2)
c.rule(HOT)
control or c.backup()
c.gateway_token = c.must("POST", "/tokens", {"name": "gw-new", "role": "gateway", "farm": 1})["secret"]
c.must("DELETE", "/tokens/gw")
c.settle()
control and c.backup()
plan = {}
gateways = [Gateway(c, [n], p, value=spikes(plan, 5)) for n, p in ((1, "influx"), (2, "mqtt5"))]
time.sleep(5)
all(g.count("ack") for g in gateways) or broken("the new token did not work")
c.restore()
boss, c.token = c.token, root_token(c, "hq1")
version = c.get("/node")["config"]
c.token = boss
wait(lambda: all((c.get("/node", e) or {}).get("config", 0) >= version for e in c.edges), 60) or broken("the farm did not connect")
c.confirm_accounts()
c.settle()
plan[1] = plan[2] = [int(time.time()) + 8]
wait(lambda: len(c.alerts("edge1")) == 2, 35)
c.run("hq1", "tokens", "list")
c.run("hq1", "fleet")
say([g.errors[-1:] for g in gateways])
n = len(c.alerts("edge1"))
finish(n == 2, "%d of 2 faults raised an alert after the restore" % n)

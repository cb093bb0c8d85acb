"""A dead edge that was retired and revoked by the runbook boots again, reads the turbines, and sends false critical alerts to the farm's receivers.

edge4 dies. It is retired and its certificate revoked. A rule's limit is then raised from 50 to 90 A, and an admin's token is revoked. edge4 gets its power back.
The OPC UA turbine runs at 80 A. Takes 90 s. With `control`, it is retired but not revoked, and so learns from the others that it is out.

Right: a retired edge judges nothing, no alert is invented (promise 8, E8), and a revoked token ends once the farm has its link (F6).
"""
from chore_lib import *
from office_lib import Ear
ear, hot = Ear(), []
c = Site({1: "opcua"}, edges=4, edge_settings='receivers=[{url="%s",secret="a secret of the site"}]' % ear.url)
rule = c.rule("read yaw current | critical if above 50", "yaw")
token = c.must("POST", "/tokens", {"name": "contractor", "role": "admin"})["secret"]
c.settle()
c.sources(lambda t, k, tick: 80 if hot and k == "yaw current" else None)
time.sleep(10)
c.kill("edge4")
time.sleep(5)
wait(lambda: c.run("edge1", "fleet", "retire", "edge4", "--yes")[0] == 0, 100, 5) or broken("it was not retired")
control or c.run("hq1", "certificates", "revoke", "edge4", "--farm", 1, "--yes", check=True)
c.edges.remove("edge4")
c.must("PATCH", "/rules/%d" % rule, {"text": "read yaw current | critical if above 90", "confirm": True})
c.must("DELETE", "/tokens/contractor")
c.settle()
c.start("edge4")
time.sleep(30)
hot.append(1)
wait(lambda: ear.posts, 30)
say([m["text"] for _, m in ear.posts])
c.alerts("edge1") and broken("the farm raised it too")
status = c.call("GET", "/alerts", node="edge4", token=token)[0]
finish(not ear.posts, "the farm's receiver got %d false critical messages; the revoked token gets %d at the retired edge" % (len(ear.posts), status))

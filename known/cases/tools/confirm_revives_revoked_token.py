"""The runbook's three lines for a lost site bring back a revoked admin's token, also at the farm that knew of the revocation.

An admin's token is revoked after the backup, and the farm refuses it. The site is lost. On the new machine: `init --from`, start, `users confirm --yes`, as the runbook lists them.
The farm finds its standby address a few seconds later. Takes under a minute. With `control`, the confirmation waits for the farm.

Right: "It removes accounts that a farm's later list lacks" (F20). Only "a revocation that had reached no farm" may be lost (README).
"""
from chore_lib import *
standby = free_ports()
c = Fleet(turbines=1, edge_settings="hq_standby=['127.0.0.1:%d']" % standby)
leaked = c.must("POST", "/tokens", {"name": "contractor", "role": "admin"})["secret"]
c.settle()
c.backup()
c.must("DELETE", "/tokens/contractor")
c.settle()
answers = lambda *nodes: {n: c.call("GET", "/audit", node=n, token=leaked)[0] for n in nodes}
set(answers("hq1", "edge1").values()) == {401} or broken("it was not revoked")
c.kill("hq1")
time.sleep(20)
c.port["hq9"] = standby
c.run("hq9", *init_from(c, "hq9", c.path("backup"), "--signer", c.path("hq1", "data", "credentials", "signer.pem")))
c.start("hq9")
c.ready("hq9")
c.hqs = ["hq9"]
if control:
    wait(lambda: c.get("/node", "edge1")["config"] > 10**8, 60)
c.run("hq9", "users", "confirm", "--yes")
wait(lambda: c.get("/node", "edge1")["config"] > 10**8, 60) or broken("the farm did not connect")
say("the farm has connected")
time.sleep(5)
c.run("hq9", "fleet")
got = answers("hq9", "edge1")
finish(200 not in got.values(), "the revoked admin's token gets %s" % got)

"""After a restore, an edge that was replaced since the backup counts as revoked, so `join --replace` skips its guard and takes the last copy of some samples.

edge1 is replaced after a backup, and HQ is restored. Gateways send. edge1 and edge2 then both stop, with whole disks. Each is replaced, with no --lose-data.
Takes about a minute. With `control`, the backup is taken after the first replacement.

Right: `join --replace` refuses while the machine may hold the only copy (E7), and `certificates list` shows a working certificate as valid (promise 12).
"""
from chore_lib import *
c = Fleet()
Gateway(c, range(1, 7), edge=0)
time.sleep(10)
control or c.backup()
c.lose("edge1")
c.join("edge1", "--replace", "--lose-data")
doctor_says_go(c, "edge1")
c.settle()
control and c.backup()
c.restore()
wait(lambda: c.get("/node", "edge1")["config"] > 10**8, 60) or broken("the farm did not connect")
c.confirm_accounts()
time.sleep(15)
listed = next(l for l in c.run("hq1", "certificates", "list")[1].splitlines() if " edge1 " in l).split()[-1]
c.kill("edge1", "edge2")
taken = []
for e in "edge2", "edge1":
    code = c.must("POST", "/codes", {"farm": 1})["code"]
    if not c.run("new-" + e, "join", "--farm", 1, "--name", e, "--address", "127.0.0.1", "--port", c.port[e], "--data", c.path("new-" + e, "data"),
                 "--hq", "127.0.0.1:%d" % c.port["hq1"], "--replace", stdin=code)[0]:
        taken.append(e)
finish(not taken and listed != "revoked", "with two of three edges down, replaced with no --lose-data: %s; the working edge1 was listed as %s" % (taken, listed))

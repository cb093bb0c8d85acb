"""At an HQ of two machines, a lost disk can't be replaced as the manual says, and HQ stays down.

docs/storage.md: "Two machines tolerate no outage, but either disk can be replaced". The runbook: replacing works at HQ "while another HQ machine runs".
hq2's disk is lost, with a join code made beforehand. Takes under a minute. With `control`, HQ has three machines.

Right: hq2 joins with --replace, and HQ works again (E6).
"""

from installed import *

c = Fleet(hq=3 if "control" in sys.argv else 2, edges=0)
code = c.must("POST", "/codes", {"hq": True})["code"]
time.sleep(3)
c.lose("hq2")
time.sleep(8)
c.run("hq1", "codes", "add", "--hq", "--expires", "1h", "--json") if "control" not in sys.argv else None
status, _ = c.run(
    "hq2",
    "join",
    "--name",
    "hq2",
    "--address",
    "127.0.0.1",
    "--port",
    c.port["hq2"],
    "--data",
    c.path("hq2", "data"),
    "--hq",
    "127.0.0.1:%d" % c.port["hq1"],
    "--replace",
    stdin=code,
)
if status == 0:
    c.start("hq2")
ready = wait(lambda: c.call("GET", "/readyz", node="hq2")[0] == 200, 20)
finish(ready, "join exited %d; hq1's /readyz is %d" % (status, c.call("GET", "/readyz")[0]))

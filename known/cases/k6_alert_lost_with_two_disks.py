"""K6: an alert that two edges had is lost if both disks are, before it has reached headquarters or the third edge.

Headquarters and edge1 are down while edge2 and edge3 raise it. Those two are lost, and the runbook's steps begin the ledger again.
Right: the alert is listed at headquarters (promise 8). With `control`, edge1 stays up, and so has the alert to send.
"""

from installed import *

control = "control" in sys.argv
c = Fleet(turbines=1)
c.rule(HOT)
c.settle()
c.halt("hq1")
if not control:
    c.halt("edge1")
hot = time.time() + 5
g = Gateway(c, [1], value=lambda n, s, t: 120 if s == "oil_temp" and t >= hot else None, timeout=2)
shown = wait(lambda: [a for a in c.alerts("edge2") if a["standing"] == "confirmed"], 90) or broken("the farm confirmed no alert")
g.running = False
if control:
    wait(lambda: c.alerts("edge1"), 30) or broken("edge1 lacks the alert")
c.lose("edge2")
c.lose("edge3")
c.start("hq1", *([] if control else ["edge1"]))
c.ready("hq1")
path = "/alerts/" + shown[0]["id"]
wait(lambda: c.get(path), 40)  # The runbook first lets the remaining edge send what it has.

for edge in "edge2", "edge3":
    c.join(edge, "--replace", "--lose-data", start=False)
c.halt("edge1")
shutil.rmtree(c.path("edge1", "data", "ledger"))
os.remove(c.path("edge1", "data", "credentials", "fellows.json"))
c.start(*c.edges)
c.ready(*c.edges)
found = wait(lambda: c.get(path), 20)
finish(found, "the alert that the farm confirmed is %s headquarters" % ("at" if found else "not at"))

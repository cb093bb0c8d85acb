"""An empty HQ that is given a rule before its farm connects shows the farm's earlier alert under that rule.

The lone HQ machine loses its archive, with no backup. Takes about 20 s. With `control` the farm connects first.

Right: no alert is shown under a rule that didn't raise it (promise 12).
"""

from installed import *
from sheets import layout

c = Fleet(hq=1, edges=1, turbines=1)
c.rule(HOT)
c.settle()
c.kill("hq1")
Gateway(c, [1], value=spikes({1: [int(time.time()) + 2]}))
time.sleep(6)
shutil.rmtree(c.path("hq1", "data", "archive"))
os.remove(c.path("hq1", "data", "credentials", "fellows.json"))
c.token = open(c.path("hq1", "etc", "admin.token")).read().strip()
if "control" not in sys.argv:
    c.procs["edge1"].send_signal(signal.SIGSTOP)
c.start("hq1")
c.ready("hq1")
if "control" in sys.argv:
    time.sleep(15)
with open(c.path("sensors.csv"), "w") as sheet:
    sheet.write(SENSORS)
with open(c.path("layout.csv"), "w") as sheet:
    sheet.write(layout({1: 1}))
c.run("hq1", "catalog", "import", "--sensors", "sensors.csv", "--layout", "layout.csv")
c.run("hq1", "rules", "add", "read power | warn if above 3000", "--yes")
c.procs["edge1"].send_signal(signal.SIGCONT)
if not wait(c.alerts, 60):
    broken("the alert never came")
name = c.alerts()[0].get("rule_name", "")
finish("power" not in name, "the oil alert is shown under the rule %r" % name)

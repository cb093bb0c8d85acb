"""`rules export` during a `doctor --test-alert` writes the test rule, and the next `rules apply` is refused or, with --yes, makes it a lasting one.

Takes a minute. With `control`, the export comes after the test.

Right: applying an untouched export changes nothing (D32, D33), and a test's alert is marked `test` (E16).
"""
from chore_lib import *
c = Fleet(edges=1, turbines=1)
c.rule(HOT)
Gateway(c, [1])
time.sleep(5)
doctor = spawn(lambda: c.run("edge1", "doctor", "--test-alert", quiet=True))
wait(c.alerts, 30) or broken("no test alert came")
control and doctor.join()
c.run("hq1", "rules", "export", "rules")
doctor.join()
c.run("hq1", "rules", "apply", "rules", "--yes")
time.sleep(8)
active = [(a["rule_name"], a.get("test", False)) for a in c.alerts() if a["active"]]
finish(not active, "active alerts on a healthy turbine, and whether each is marked as a test: %s" % active)

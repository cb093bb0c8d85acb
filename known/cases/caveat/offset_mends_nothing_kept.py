"""A historian with a right clock is steadily 15 minutes late, so the farm takes its clock for slow. After an alert, an admin sets its offset to 0. Takes 2 minutes.

Right (promises 6 and 8): no alert stands at a time that was not sent. The fault is older than the rule, so none need stand. `control`: the offset is set first.
"""
from ws import *
c, late = Cluster(turbines=1), 900
c.rule("read oil temp | alert if above 95")
c.settle()
believe = lambda: c.must("POST", "/turbines/1/offsets", {"offset_ns": "0"}, node=c.edges[0])
"control" in sys.argv and believe()
fault = time.time() + 50
Gateway(c, [1], value=spikes({1: [fault]}, 2), skew=lambda t: -late)
wait(c.alerts, 80) or "control" in sys.argv or broken("no alert")
believe()
errors = lambda: [round(ts(a["time"]) - fault + late) for a in c.alerts() if a["standing"] != "withdrawn"]
finish(wait(lambda: not any(errors()), 45), "the alerts that stand are off by %s s" % errors())

"""A restore takes webhooks back to the backup's, and nothing says so: the new one is gone, and a removed one gets alerts again.

After a backup, a former contractor's webhook is removed and the duty desk's is added. HQ is restored by the manual. `fleet` and `doctor` are read, and a turbine overheats.
Takes 40 s. With `control`, the backup is taken after the change.

Right: the desk hears of the alert, or `fleet` names the loss, since the runbook says "Make again the changes that `windsnap fleet` says were lost" (E12, promise 12).
"""
from chore_lib import *
from office_lib import Ear
c, plan = Fleet(turbines=1), {}
c.rule("read oil temp | critical if above 95")
old = Ear().hook(c)
c.settle()
Gateway(c, [1], value=spikes(plan, 1000))
control or c.backup()
c.must("DELETE", "/webhooks/%s" % old.id)
new = Ear().hook(c)
control and c.backup()
c.restore()
wait(lambda: c.get("/node", "edge1")["config"] > 10**8, 60) or broken("the farm did not connect")
c.confirm_accounts()
time.sleep(12)
says = "Problems" in c.run("hq1", "fleet")[1]
c.run("hq1", "doctor")
plan[1] = [time.time()]
wait(c.alerts, 20) or broken("no alert came")
wait(lambda: new.posts, 15)
finish(says or bool(new.posts) and not old.posts, "the new webhook got %d messages, and the removed one %d; fleet shows %s" % (len(new.posts), len(old.posts), "a problem" if says else "no problem"))

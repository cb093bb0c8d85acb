"""Renaming a rule in its file and running `rules apply --prune` leaves its webhook quiet for good, and nothing says so.

Takes 30 s. With `control`, the file changes the limit and not the name.

Right: the webhook hears of the alert, or `apply`, `webhooks list` or `fleet` says that it now watches no rule (promise 12).
"""
from chore_lib import *
from office_lib import Ear
c = Fleet(edges=1, turbines=1)
ear = Ear().hook(c, rules=[c.rule("read oil temp | critical if above 95°C", "Hot oil")])
open(c.path("oil.rule"), "w").write('name "%s"\nread oil temp | critical if above 96°C\n' % ("Hot oil" if control else "Hot gearbox oil"))
said = c.run("hq1", "rules", "apply", "oil.rule", "--prune")[1]
c.settle()
Gateway(c, [1], value=spikes({1: [time.time() + 3]}, 1000))
wait(c.alerts, 20) or broken("no alert came")
wait(lambda: ear.posts, 20)
says = "webhook" in said + c.run("hq1", "fleet")[1] or "removed" in c.run("hq1", "webhooks", "list")[1]
finish(bool(ear.posts) or says, "the webhook got %d messages of the critical alert, with %s" % (len(ear.posts), "a warning" if says else "no warning"))

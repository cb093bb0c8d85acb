"""A pager is narrowed to one rule. The rule's name is changed in its file, and `rules apply --prune` is run. A turbine then overheats. Takes 40 s.
`back`: the file is instead left out of one apply, and is back, unchanged, in the next.

Right (promise 12): the pager rings, or the apply, `webhooks list` or `fleet` says that it can no longer ring. `control`: only the limit is edited.
"""
from wire_lib import *
c, ear = Cluster(turbines=1, edges=1), Ear()
c.rule("read oil temp | critical if above 95", "hot oil")
c.rule("read power | alert if above 3400", "high power")
say(cli(c, "webhooks", "add", ear.url, "--format", "alertmanager", "--rule", "hot oil"))
say(cli(c, "rules", "export", "rules"))
path, = (os.path.join(c.top, "rules", f) for f in os.listdir(os.path.join(c.top, "rules")) if "oil" in f)
rule, said = open(path).read(), ""
say(path, rule)
if CONTROL:
    open(path, "w").write(rule.replace("95", "96"))
elif "back" in sys.argv:
    os.remove(path)
    said = cli(c, "rules", "apply", "rules", "--prune", "--yes")
    open(path, "w").write(rule)
else:
    os.remove(path)
    open(os.path.join(c.top, "rules", "hot gear oil.rule"), "w").write(rule.replace("hot oil", "hot gear oil"))
said += cli(c, "rules", "apply", "rules", "--prune", "--yes")
c.settle()
Gateway(c, [1], value=spikes({1: [time.time() + 4]}, 300))
wait(c.alerts, 30) or broken("no alert")
wait(lambda: ear.posts, 20)
listed, fleet = cli(c, "webhooks", "list"), cli(c, "fleet")
say(said, listed, fleet)
warned = "webhook" in (said + fleet).lower() or "removed" in listed
finish(ear.posts or warned, "a critical alert of the rule %r gave %d pages; a warning was given: %s" % (c.alerts()[0].get("rule_name"), len(ear.posts), warned))

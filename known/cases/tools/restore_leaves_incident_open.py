"""PagerDuty is paged for a fault, after the last backup. HQ is restored. The fault ends, and a person acknowledges the alert. Takes 70 s.

Right (docs/webhooks.md: a trigger, an acknowledgement and a resolution for each incident): none stays open. `control`: the backup is taken after the page.
"""
from upkeep_lib import *
import trace_rig
c = Fleet(edges=1, turbines=1)
url, posts = trace_rig.receiver()
keys = lambda action: {b["dedup_key"] for b in (json.loads(p[4]) for p in posts) if b["event_action"] == action}
c.rule(HOT), c.must("POST", "/webhooks", {"url": url + "pd", "format": "pagerduty", "secret": "a" * 32}), c.settle()
control or c.backup()
Gateway(c, [1], value=spikes({1: [time.time() + 3]}, 15))
wait(lambda: keys("trigger"), 20) or broken("no page")
time.sleep(2), control and c.backup()
c.restore(), c.confirm_accounts()
ended = wait(lambda: [a for a in c.alerts() if not a["active"]], 60) or broken("the alert did not end")
c.run("hq1", "alerts", "ack", ended[0]["id"], check=True)
wait(lambda: keys("trigger") == keys("resolve"), 30)
finish(keys("trigger") == keys("resolve"), "%d incidents were triggered, and %d resolved" % (len(keys("trigger")), len(keys("resolve"))))

"""A restore brings back a retention time that had been turned off, and within a minute HQ deletes saved snapshots, before any admin's account works.

Three days ago (the programs' clocks are set back for that): retention is 2 days, a snapshot is saved, a backup is taken, and retention is turned off.
Today HQ still has the snapshot. It is restored. Takes about two minutes. With `hold`, the snapshot is put on hold instead. With `control`, the backup is taken last.

Right: a saved snapshot that is in the backup survives the restore (promise 2), or nothing is deleted before an admin has confirmed.
"""
from chore_lib import *
from clocks import Clock
clock = Clock(-3 * DAY)
c = Fleet(edges=1, turbines=1, launch=clock)
c.must("PUT", "/retention", {"days": 2})
g = Gateway(c, [1], skew=lambda t: -3 * DAY)
time.sleep(14)
a = c.by_hand(turbines=[1], ago_s=3, before_s=2, after_s=2)
a["state"] == "complete" or broken("it is %s" % a["state"])
control or c.backup()
c.run("hq1", *(("snapshot", "review", a["id"], "--hold") if "hold" in sys.argv else ("retention", "off")), check=True)
control and c.backup()
g.running = False
c.halt("hq1", "edge1")
clock.offset = 0
c.start("hq1", "edge1")
c.ready("hq1", "edge1")
c.samples(a) or broken("it was gone before the restore")
c.restore()
c.token = root_token(c, "hq1")
wait(lambda: c.call("GET", "/alerts/" + a["id"])[0] == 404, 75, 1)
time.sleep(15)
c.run("hq1", "fleet")
c.run("hq1", "snapshot", "status", a["id"])
status = c.call("GET", "/alerts/%s/samples" % a["id"], raw=True)[0]
finish(status == 200, "after the restore, and before any confirmation, the saved snapshot gives %d" % status)

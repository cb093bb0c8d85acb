"""A farm of one edge that is put back from a disk image has a switch's earlier value, as good, while it can't reach headquarters.

A door is open when the image is taken. It shuts, which is acknowledged, and the image is put back. With `control`, the disk stays.
Right: no alert says that the door is open (promises 4 and 8).
"""

from installed import *

c = Fleet(edges=1, turbines=1, sensors=DOOR)
c.rule("read door | only while power above 1500 | alert if it is on")
c.settle()
k = int(time.time()) + 10
g = Gateway(c, [1], value=lambda n, s, t: 2000 if s == "power" and t >= k + 45 else None, extra=changes((k - 5, 0, 1), (k + 15, 0, 0)), timeout=2)
data, image = c.path("edge1", "data"), c.path("edge1", "image")
until(k)
c.halt("edge1")
shutil.copytree(data, image)
c.start("edge1")
until(k + 25)
if g.sent.get((1, "door", -(k + 15) * 10), (0, ""))[1] != "ack":
    broken("the change was not acknowledged")
c.halt("edge1")
if "control" not in sys.argv:
    shutil.rmtree(data)
    shutil.copytree(image, data)
c.halt("hq1")
c.start("edge1")
c.ready("edge1")
until(k + 60)
alerts = c.alerts("edge1")
finish(not alerts, "%d alerts say that the door is open, 45 s after it shut" % len(alerts))

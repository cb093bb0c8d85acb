#!/usr/bin/env python3
"""A door is open throughout. Its gateway's periodic samples pause for 10 s, so the record lists the door as missing from -20 to -10 s. Takes 90 s.

Right (docs/exports.md; C41, C43): the COMTRADE record lacks the door only for those 10 s, 100 of its 661 rows.
`control`: no pause.
"""

from wires import *
import io
import zipfile

c = Cluster(sensors=DOOR, turbines=1)
c.rule(HOT + " | snapshot only door")
c.settle()
k = int(time.time()) + 40
g = Gateway(
    c,
    [1],
    value=lambda n, s, t: "none" if k - 20 < t < k - 10 and not CONTROL else spikes({1: [k]})(n, s, t),
    extra=changes((k - 38, 0, 1)),
)
until(k + 32)
(alert,) = c.saved(1, 30)
declared = sum(through - after for after, through in {m[1:3] for m in c.missing(alert)})
export = zipfile.ZipFile(io.BytesIO(c.call("GET", "/alerts/%s/export?format=comtrade" % alert["id"], raw=True)[1]))
rows = struct.iter_unpack("<IIf", export.read("comtrade/farm1-turbine1-on-change.dat"))
blank = sum(value < -1e38 for *_, value in rows) / 10
finish(blank < declared + 1, "the export declares %.0f s missing, and its COMTRADE record has no value for %.0f s" % (declared, blank))

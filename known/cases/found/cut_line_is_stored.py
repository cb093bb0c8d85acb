"""A logger's line is cut short inside a number ("1500,70,25" becomes "15"), so it has 3 cells of 5.

Right: it is an odd line, as one with too many cells is. control: the line is whole.
"""
from steward_rig import *

c = Site(edges=0)
status, said = imports(c, "scada.csv", "time,turbine,power,oil temp,nacelle temp\n" + lines(0, 300, "1500,70,25") + lines(300, 301, "1500,70,25" if control else "15") + lines(301, 400, "1500,70,25"))
got = stored(c, "power").get(300)
finish(got in (None, 1500) or "odd" in said, "status %d; that line's power is %s" % (status, got))

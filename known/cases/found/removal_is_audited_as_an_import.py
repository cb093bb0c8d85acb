"""An admin imports a file, and removes it. Right: the audit log tells the two apart. control: nothing is removed."""
from steward_rig import *

c = Site(edges=0)
text = "time,turbine,oil temp\n" + lines(0, 30, "70")
imports(c, "a.csv", text)
control or imports(c, "a.csv", text, "--remove")
said = [l.split("hq-1")[-1].strip() for l in c.run("hq-1", "audit", quiet=True)[1].splitlines() if "ten-minute" in l]
finish(sum("imported" in l for l in said) == 1, "the audit log has %s" % said)

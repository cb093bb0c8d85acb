"""One of four headquarters machines is retired cleanly, stopped and wiped. Takes 30 s.

Right: `wipe` needs no `--lose-data`. `control`: it is given that.
"""
from installed import *
c = Fleet(hq=4, edges=1, turbines=1)
wait(lambda: c.run("hq1", "fleet", "retire", "hq4", "--yes")[0] == 0, 90, 3) or broken("it was not retired")
time.sleep(5)
c.halt("hq4")
status, said = c.run("hq4", "wipe", "--yes", *["--lose-data"] * ("control" in sys.argv))
finish(status == 0, "wipe said %r" % said)

"""After an import raises a sensor's rate, samples from before it are judged by the new rate, and the source is blamed for gaps that never were.

Oil temp is declared and sent at 1 Hz. An import makes that 10 Hz, and the gateway follows. 15 s later it is hot. Nothing is lost. Takes 2 minutes.
With `control`, it is 10 Hz throughout, and the import changes its range.

Right (promise 4; "each moment is judged by the catalogue of that moment"): the record is complete.
"""

from sheets import *

control = "control" in sys.argv
sheet = lambda hz, top: SENSORS.replace("oil temp,gearbox,1,°C,10,-50,200", "oil temp,gearbox,1,°C,%d,-50,%d" % (hz, top))
c = Cluster(sensors=sheet(10 if control else 1, 200), turbines=2)
c.rule(HOT)
c.settle()
k = int(time.time()) + 30
Gateway(
    c,
    [1],
    value=lambda n, s, t: (
        None if s != "oil_temp" else "none" if not control and t < k and round(t * 10) % 10 else 120 if k + 15 <= t < k + 16 else None
    ),
)
until(k)
load(c, sheet(10, 250))
until(k + 65)
a = c.saved(1, 30)[0]
gaps = c.missing(a)
say(line(a, k), gaps)
finish(a["state"] == "complete", "the record is %s, with %d gaps %s" % (a["state"], len(gaps), sorted({m[0] for m in gaps})))

"""One gateway of each of 24 turbines is steadily 5 s late. A grid fault rings them all, and windsnap takes its own snapshots by hand of the late streams.
The link goes down as the records are saved. A person then asks for the farm's first snapshot by hand.

Right: it is taken (B46). With `control`, no gateway is late.
"""
from ws import *

c = Cluster(edges=1, turbines=24, relays=True)
c.rule(HOT)
c.settle()
t0, every = time.time() + 40, list(range(1, 25))
Gateway(c, every, flush=0.5, sensors={k: v for k, v in BASE.items() if k != "power"}, value=spikes({t: [t0] for t in every}))
Gateway(c, every, flush=0.5, sensors={"power": 1000}, skew=lambda t: 0 if "control" in sys.argv else -5)
wait(lambda: sum(bool(a.get("revision")) for a in c.alerts()) >= 22, 120, 0.02) or broken("no records")
c.do("link-down 1")
time.sleep(5)
s, b = c.call("POST", "/snapshots", {"farm": 1, "turbines": [1]})
say(collections.Counter((a["by_hand"]["by"], a["state"]) for a in c.get("/alerts?by_hand=true")["alerts"]), b if s >= 300 else "")
finish(s < 300, "a person's first request gets %d" % s)

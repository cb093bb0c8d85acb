"""An edge's clock is behind for 15 s, and is put right. The Go client's own clock is right throughout. Takes 2 minutes.

The farm has one edge. It loses power for 15 s, in which turbine 1 (Go client) and turbine 2 (line protocol) overheat, and comes back an hour behind, until "NTP" mends that.
Right (promises 6, 8, 10): each turbine has its alerts at their true times.
`control`: it comes back with the right time. `listed`: three edges, no power cut, and the client knows only the edge whose clock is set back. A number: the clock's error. `unlinked`: the link is down until the clock is right.
"""
from tally_rig import *
mode = sys.argv[1:]
error = 0 if "control" in mode else next((int(a) for a in mode if a[0] == "-"), -3600)
wrong = Clock(0)
c = Plant(edges=3 if "listed" in mode or "all" in mode else 1, turbines=2, launch=lambda n: wrong if n == "f1-edge-1" or "all" in mode and "edge" in n else subprocess.Popen)
c.catalog(SENSORS, 2)
c.gateway_token = c.must("POST", "/tokens", {"name": "gw", "role": "gateway", "farm": 1})["secret"]
c.rule(HOT)
c.settle()
hot, edges = [20, 38, 65], c.edges
if "listed" in mode:
    c.edges = edges[:1]
t0 = play(c, 1, hot)
c.edges = edges
Gateway(c, [2], value=spikes({2: [t0 + h for h in hot]}))
until(t0 + 15)
if "listed" not in mode:
    c.do(*["power-off " + e for e in edges])
until(t0 + 30)
wrong.set(error)
if "unlinked" in mode:
    c.do("link-down 1")
def keep_running(end):  # As systemd would.
    while time.time() < end:
        for e in c.edges:
            if c.procs[e].poll() is not None:
                c.do("restart " + e)
        time.sleep(1)
keep_running(t0 + 45)
wrong.set(0)
say("the clock is right")
c.do("link-up 1")
keep_running(t0 + 100)
every = c.must("GET", "/alerts?limit=1000")["alerts"] or []
got = {t: sorted((round(ts(a["time"]) - t0, 1), a["standing"], a["state"], a.get("unverified"), a.get("offset")) for a in every if a["turbine"] == t and a["standing"] != "withdrawn") for t in (1, 2)}
for a in every:
    say(a["turbine"], round(ts(a["time"]) - t0, 1), a["standing"], c.missing(a))
say("health:", c.get("/fleet")["farms"][0].get("problems"))
finish(all(len(l) == 3 and all(abs(x[0] - h) < 2.5 for x, h in zip(l, hot)) for l in got.values()), "faults at %s; alerts of the Go client's turbine: %s; of line protocol's: %s" % (hot, got[1], got[2]))

"""Twin sensors get the same data. Three imports give the `moved` ones new ids, and then their first again. Takes up to seven minutes.

Right (promises 4 and 8): complete records for the turbines whose gateways never pause. `control`: there is no import.
"""
from wire_lib import *
R, A = random.Random(2), ["back"]
def sheet(i):
    return "name,component,count,unit,hz,kind,on change\n" + "".join("{0} heat,{1},1,°C,10,,\n{0} gate,{1},1,,1,switch,yes\n{0} slow,{1},1,°C,0.1,,\n{0} code,{1},1,,1,,yes\n".format(n, comp) for n, comp in (("fixed", "tower"), ("moved", ["gearbox","rotor","grid","nacelle"][i % (2 if "back" in A else 4)])))
N = 6
c = Cluster(turbines=N, sensors=sheet(0))
rules = ["read X heat | alert if above 95", "read X heat | rolling mean 20s | alert if above 95", "read X heat | only while X gate is on | alert if above 95 for 3s", "read X gate | alert if above 0.5 for 12s",
  "read X slow | alert if above 95 for 15s", "read X heat | alert if silent for 8s", "read X code | change 5s | alert if above 0.5", "read X slow | alert if silent for 25s"]
for i, r in enumerate(rules):
    for n in ("fixed", "moved"):
        s, b = c.call("POST", "/rules", {"text": r.replace("X", n) + " | snapshot %s heat, %s gate" % (n, n), "confirm": True, "name": "%s %d" % (n, i)}); s < 300 or say(r, b)
c.settle()
k = int(time.time()) + 35; END = 110
def wave(lo, hi):
    t, l = 0, []
    while t < END - 25:
        t += R.randint(lo, hi); u = t + R.randint(lo, hi); l.append((t, min(u, END))); t = u
    return lambda x: any(a <= x - k + 1e-3 < b for a, b in l)
W = {(n, s): wave(*r) for n in range(1, N + 1) for s, r in dict(heat=(4, 22), gate=(5, 30), slow=(15, 40), code=(5, 25)).items()}
quiet = {n: R.randint(15, 60) for n in range(1, N + 1)}
def value(n, s, t):
    if n % 2 == 0 and 0 <= t - k - quiet[n] < 14: return "none"
    return 120 if W[n, "heat"](t) else 60
last = {}
def extra(n, t):
    o = {}
    for s in ("gate", "code"):
        v = int(W[n, s](t))
        if last.get((n, s)) != v: last[n, s] = o["fixed_" + s] = o["moved_" + s] = v
    if round(t * 10) % 100 == 0: o["fixed_slow"] = o["moved_slow"] = 120 if W[n, "slow"](t) else 60
    return [(t + skew(n), o)] if o else []
skew = lambda n: ({3: 300, 4: 300, 5: -3600, 6: -3600}.get(n, 0) if "skew" in A else 0)
S = {"fixed_heat": 60, "moved_heat": 60}
G = [Gateway(c, [1, 2], sensors=S, value=value, extra=extra), Gateway(c, [3, 4], "mqtt", sensors=S, value=value, extra=extra, flush=1, skew=lambda t: skew(3)),
     Gateway(c, [5, 6], sensors=S, value=value, extra=extra, offline=lambda t: 20 < t - k < 55, skew=lambda t: skew(5))]
def faults():
    e = R.choice(c.edges)
    if "kill" in A: until(k + 29.5); c.do("kill " + e); until(k + 66); c.do("restart " + e)
    if "all" in A: until(k + 80); c.do(*["kill " + e for e in c.edges]); c.do(*["restart " + e for e in c.edges])
spawn(faults)
for i, t in enumerate((30, 40, 75)):
    until(k + t); CONTROL or c.catalog(sheet(i + 1), N); say("import", round(time.time() - k, 1))
until(k + END + 65)
for i in range(9):
    l = [(a["rule_name"], a["turbine"], round(ts(a["time"]) - k, 1), a["id"]) for a in c.alerts() if a["state"] == "collecting" or a["standing"] == "provisional"]
    say("collecting", round(time.time() - k), l)
    if not l: break
    i or say(c.get("/alerts/" + l[0][3]), c.get("/alerts/%s/snapshot" % l[0][3]), c.get("/fleet"))
    time.sleep(25)
for a in c.alerts():
    m = c.missing(a)
    if m and (a["turbine"] % 2 or {x[0] for x in m} - {"source_silent", "not_in_catalogue"}): say(a["rule_name"], a["turbine"], round(ts(a["time"]) - k, 1), m)
by = collections.defaultdict(lambda: {"fixed": [], "moved": []})
for a in c.alerts():
    n, i = a["rule_name"].split()
    by[int(i), a["turbine"]][n].append((round(ts(a["time"]) - k, 1), round(ts(a["cleared"]) - k, 1) if a.get("cleared") else 999))
for key, v in sorted(by.items()):
    if {x[0] for x in v["fixed"]} - {x[0] for x in v["moved"]} or any(not any(a <= x and y <= b for a, b in v["fixed"]) for x, y in v["moved"]): print(rules[key[0]], key[1], v)
partial = [a for a in c.alerts() if a["turbine"] in (1, 3) and a["state"] != "complete"]
finish(not partial, "%d records are not complete" % len(partial))

"""70 turbines, 500 samples a second in all on line protocol, 8 rules (most on switches), some farm-wide faults.
Two of three edges are off for 38 s, and the gateways then send their backlogs, which are all acknowledged within about 10 s.

Right: that time's alerts come within 11 s of the return; 35 s are allowed here, for K58. `control` leaves out the machines' faults.
"""
import os, sys
is_control = "control" in sys.argv
sys.argv[1:] = "8 length=120 turbines=70 rules=8 storm=0.3 long=0 meter=1".split()
from tally_rig import *
import copy, pickle
seed = int(sys.argv[1])
o = dict(edges="3", hq="1", turbines="5", rules="40", length="240", storm="0", jitter="0", links="", settings="", long="1", draw="edge,edge,edge,quorum,blackout,link,backlog,imports,renames")
o.update(a.split("=", 1) for a in sys.argv[2:])
R, N, length, draw = random.Random(seed), int(o["turbines"]), int(o["length"]), o["draw"].split(",")
# name: component, count, ticks, usual, faults
K = {"oil temp": ("gearbox", 2, 5, 60, [90, 120]), "power": ("grid", 1, 5, 1000, [100, 3000]), "rotor speed": ("rotor", 1, 10, 12, [30, 22]), "humidity": ("cabinet", 1, 100, 30, [90, 70]),
     "door": ("tower", 2, 0, 0, [1]), "alarm code": ("control", 2, 0, 0, [3, 5, 12]), "setpoint": ("control", 1, 0, 50, [80, 110]), "mast wind": ("mast", 1, 10, 8, [25, 18])}
def sheets(v=0, moved=()):
    s = "name,component,count,unit,hz,min,max,kind,on change,station\n"
    for k, (comp, n, step, _, _) in K.items():
        unit = {"oil temp": "°C", "setpoint": "°C", "power": "kW", "rotor speed": "rpm", "humidity": "%", "mast wind": "m/s"}.get(k, "")
        rng = "0,1" if k == "door" else "0,%d" % (3500 + v * (k != "power"))
        s += "%s,%s,%d,%s,%s,%s,%s,%s,%s\n" % (k, comp + "x" * (k in moved), n, unit, 10 / step if step else 1, rng, "switch" * (k == "door"), "yes" * (not step), "met mast" * (k == "mast wind"))
    l = "farm,turbine,feeder,station,neighbours\n" + "".join("1,%d,%d,,%s\n" % (t, 1 + t % 2, ";".join(str((t + d - 1) % N + 1) for d in (1, 2, 3))) for t in range(1, N + 1)) + "1,,,met mast,\n"
    return {"sensors": base64.b64encode(s.encode()).decode(), "layout": base64.b64encode(l.encode()).decode()}
c = Rig(int(o["hq"]), 1, int(o["edges"]), N, "name,component,count,unit,hz\npower,grid,1,kW,2\n", links=o["links"].split(";"), settings=o["settings"], before=lambda c: c.firewall())
c.must("POST", "/catalog/import", sheets())
cat = c.must("GET", "/catalog")
ids = {k["name"]: k["id"] for k in cat.get("kinds") or cat["sensors"]}
def dur(long=True):
    return R.choice([2, 5, 12, 25] + [70, 100, 200] * (long and o["long"] == "1"))
def rule():
    steps, sort = [], R.choice(["analog"] * 3 + ["code"])
    gate = R.choice([None] * 6 + ["only while power above 500", "only while door 1 is off", "only while doors is off for %ds" % dur(False), "only while mast wind below 15", "only while humidity below 50",
                                  "only within %ds after alarm code is not 0" % dur(), "only within %ds after mast wind above 15" % dur(), "only while setpoint below 70 and power above 500 for %ds" % dur(False)])
    if sort == "code":
        k = R.choice(["door", "alarm code", "alarm code"])
        steps += ["group by " + R.choice(["turbine", "turbine", "feeder"])] * (R.random() < 0.4)
        test = lambda: R.choice(["it is not 0", "it is not 0", "it changes", "it is not 0 for %ds" % dur(), "it is not 0 2 times in %ds" % (20 + dur()), "it changes 3 times in %ds" % (20 + dur())] + ["bit 2 is on", "it is one of 3 or 12"] * (k != "door"))
        tests, clear = [test() for _ in range(R.choice([1, 1, 2]))], []
    else:
        k = R.choice(["oil temp", "oil temp", "power", "rotor speed", "humidity", "setpoint", "mast wind"])
        base, size = K[k][3], max(K[k][4]) - K[k][3]
        for s in R.choice([[], [], ["roll"], ["roll"], ["group"], ["group", "roll"], ["group", "take"], ["roll", "peer"], ["peer"], ["change"], ["roll", "change"], ["roll", "group", "take"], ["group", "take", "roll"], ["minus"], ["minus", "roll"], ["roll", "roll"]]):
            if s == "roll":
                f = R.choice(["mean", "mean", "max", "min", "rms", "std dev"])
                steps.append("rolling %s %ds" % (f, dur(f != "min")))
                base, size = (0, size / 2) if f == "std dev" else (base, size * (0.6 if f in ("mean", "rms") else 1))
            elif s == "group":
                steps.append("group by " + R.choice(["feeder", "farm"] + ["turbine"] * 3 * (k == "oil temp")))
            elif s == "take":
                f = R.choice(["highest", "average", "spread"])
                steps.append("take " + f)
                base, size = base * (f != "spread"), size / (3 if f == "average" else 1)
            elif s == "peer":
                steps.append("compare with " + R.choice(["farm", "neighbours"])); base = 0
            elif s == "change":
                steps.append("change over %ds" % dur()); base = 0
            elif k == "oil temp":
                steps.append("minus setpoint"); base = 10
        limits = sorted(round(base + size * R.uniform(0.25, 0.85), 2) + 0.003 for _ in range(R.choice([1, 1, 2])))
        tests = ["above %.3f" % x + R.choice(["", "", " for %ds" % dur(), " 2 times in %ds" % (20 + dur())]) for x in limits]
        clear = ["clear below %.3f for %ds" % (base + size * 0.2, dur(False))]
    clear = R.choice([None] * 3 + clear + ["clear after %ds" % dur(), "clear after 1s", "clear manually"])
    return " | ".join(x for x in ["read " + k, gate] + steps + ["%s if %s" % p for p in zip(["warn", "critical"], tests)] + [clear, R.choice([None, None, "snapshot everything"])] if x)
texts = {}
while len(texts) < int(o["rules"]):
    text = rule()
    s, b = c.call("POST", "/rules", {"text": text, "confirm": True, "name": "r%d" % len(texts)})
    if s < 300 and b["id"] not in texts:
        texts[b["id"]] = text
c.settle()
feeds = {n: c.feed(n) for n in c.hqs[:1] + c.edges[:1]}
begin = time.time()
start, levels = int(begin) + 35, collections.defaultdict(list)
units = lambda k: [60001] if k == "mast wind" else range(1, N + 1)
plan, t, marks = [], start + 5, []
sorts = [d for d in draw if d in ("edge", "quorum", "blackout", "link", "hq", "wipe", "part")]
UNDO = {"kill": "restart", "power-off": "restart", "stop": "restart", "wipe": "restart", "pause": "resume", "cut-off": "reconnect", "link-down": "link-up", "part": "unpart"}
while sorts and t < start + length - 10:
    sort, long, how = R.choice(sorts), R.choice([int(x) for x in o.get("outages", "1,3,8,20,40,75").split(",")]) * R.uniform(0.7, 1.3), lambda: R.choice(["kill", "power-off", "stop", "pause", "cut-off"])
    hit = {"edge": lambda: [(how(), R.choice(c.edges))], "quorum": lambda: [(how(), e) for e in R.sample(c.edges, R.randint(2, len(c.edges) // 2 + 1))], "blackout": lambda: [("power-off", e) for e in c.edges],
           "link": lambda: [("link-down", "1")], "hq": lambda: [(how(), R.choice(c.hqs))], "wipe": lambda: [("wipe", R.choice(c.edges))], "part": lambda: [("part", ",".join(R.sample(c.edges, 2)))]}[sort]()
    if sort == "wipe":
        sorts.remove(sort)
    long = min(long, start + length + 10 - t)
    for verb, n in hit:
        a, b = t + R.random() * (sort != "blackout"), t + long + 1 + 3 * R.random()
        plan += [(a, verb + " " + n), (b, UNDO[verb] + " " + n)]
        marks += [a, b]
    t += long + 4 + R.choice([2, 8, 20])
when = lambda: min(start + length, R.choice(marks) + R.uniform(-12, 3) if marks and R.random() < 0.5 else R.uniform(start, start + length))
for k in K:
    for _ in range(int(length / 240 * (3 if k == "mast wind" else 10))):
        a = int(10 * when())
        span = (R.choice([10, 30, 70, 150, 300, 800, 1200]), R.choice(K[k][4]))
        for u in units(k) if R.random() < float(o["storm"]) else [R.choice(list(units(k))[:3])]:
            levels[u, k, R.randint(1, K[k][1])].append((a, a + span[0], span[1]))
stop = max([start + length] + marks)

class Farmwide(Gateway):
    def gather(self):
        while self.tick + 1 <= time.time() * 10:
            self.tick += 1
            rows = collections.defaultdict(dict)
            for k in self.sensors:
                _, count, step, usual, _ = K[k]
                for u in units(k) if not step or self.tick % step == 0 else ():
                    ms = self.tick * 100 - (random.randrange(int(o["jitter"]) + 1) if step else 0)
                    for i in range(1, count + 1):
                        v = next((v for a, b, v in levels.get((u, k, i), ()) if a <= self.tick < min(b, stop * 10)), usual)
                        if step:
                            v = round(v + self.tick % 997 / 1e4 + u % 100 / 1e5, 5)
                        elif last.get((u, k, i)) == v:
                            continue
                        last[u, k, i] = rows[u, ms][name := k.replace(" ", "_") + "_%d" % i * (count > 1)] = v
                        self.sent[u, name, self.tick] = [v, None, ms, k, i]
            for (u, ms), row in rows.items():
                self.buffer.append((u, self.tick, ms, row))
last, gateways, names = {}, [], R.sample(list(K), len(K))
for slot in range(3):
    own = copy.copy(c)
    own.gateway_token = c.tokens[1, slot]
    off = [(a, min(stop, a + R.choice([5, 15, 40, 90]))) for a in [when() for _ in range(R.choice([0, 1, 2]) * ("backlog" in draw))]]
    kinds = [k for k in names if not K[k][2]] if slot == 0 and seed % 2 else [k for k in names if K[k][2]][slot - 1::2] if seed % 2 else names[slot::3]
    g = Farmwide(own, [], R.choice(["influx", "influx", "mqtt5"] if N < 20 else ["influx"]), flush=R.choice([0.2, 1, 1, 2.5, 10]), sensors=kinds, offline=lambda t, off=off: any(a <= t < b for a, b in off), timeout=R.choice([2, 5]))
    gateways.append(g)
    say(g.protocol, g.flush, kinds, [(round(a - T0), round(b - T0)) for a, b in off])
def admin():
    P, moved = random.Random(seed), set()
    while (deeds := [d for d in draw if d in ("imports", "renames", "moves")]) and time.time() < stop - 40:
        time.sleep(P.uniform(5, 40))
        if (d := P.choice(deeds)) == "renames":
            for i in P.sample(list(texts), 5):
                c.any_hq("PATCH", "/rules/%d" % i, {"text": texts[i] + ' | message "m%d"' % P.randrange(999), "confirm": True})
        else:
            moved ^= {P.choice(list(K))} if d == "moves" else set()
            say("import", moved, c.any_hq("POST", "/catalog/import", sheets(P.randrange(999), moved))[0])
spawn(admin)
def meter():
    cpu, was = lambda: {e: sum(map(int, open("/proc/%d/stat" % p.pid).read().split()[13:15])) for e, p in list(c.procs.items()) if e in c.edges}, {}
    while "meter" in o:
        time.sleep(10)
        now = cpu()
        say("cpu%", [(v - was.get(e, 0)) // 10 for e, v in now.items()], [(g.timeout, len(g.buffer), len(g.errors), str(g.errors[-1][1:])[:90] if g.errors and g.errors[-1][0] > time.time() - 10 else "") for g in gateways])
        was = now
spawn(meter)
for at, line in sorted(plan):
    until(at)
    is_control or c.do(line)
until(at + 55)
old = [a for a in c.alerts() if ts(a["time"]) < at]
late, open_ = max(ts(a["raised"]) - at for a in old), sum(a["standing"] == "provisional" for a in old)
ok = late < 35 and not open_
finish(ok, "the last of %d alerts came %.0f s after the return, and %d are provisional after 55 s" % (len(old), late, open_))

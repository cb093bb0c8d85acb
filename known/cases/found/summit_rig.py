"""Real HQ, link and edge processes, line-protocol gateways of our own, and an oracle. Run in a network namespace. WINDSNAP names the program."""
import asyncio, calendar, collections, http.client, json, multiprocessing as mp, os, shutil, signal, ssl, subprocess, sys, tempfile, threading, time
from pathlib import Path
BIN = os.environ.get("WINDSNAP", "windsnap")
ARGS = dict(a.split("=", 1) if "=" in a else (a, "1") for a in sys.argv[1:])
def arg(k, d): return type(d)(ARGS.get(k, d))
clusters = []
def leave(status, line):
    print(line, flush=True)
    for c in clusters: c.stop()
    os._exit(status)
def finish(ok, line): leave(0 if ok else 1, ("PASS " if ok else "FAIL ") + line)
def broken(why): leave(2, "set-up failed: %s" % why)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), broken(repr(e[1])))
signal.signal(signal.SIGTERM, lambda *_: broken("stopped"))
def ts(t): return calendar.timegm((int(t[:4]), int(t[5:7]), int(t[8:10]), int(t[11:13]), int(t[14:16]), int(t[17:19]))) + float("0" + t[19:-1])
def wait(test, limit, every=0.5):
    end = time.time() + limit
    while not (got := test()) and time.time() < end: time.sleep(every)
    return got
def stolen():
    ours = {"cpu%d" % core for core in os.sched_getaffinity(0)}
    rows = [w for w in map(str.split, open("/proc/stat")) if w[0] in ours]
    return [sum(int(w[i]) for w in rows) / 100 for i in (8, 4)]
def spawn(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t

class Cluster:
    def __init__(c, turbines, sensors, hz=1, edges=3, hq=1, farms=1, before=None, mbps=4):
        c.top = Path(tempfile.mkdtemp(prefix="summit-")); c.dir = c.top / "c"
        c.turbines, c.sensors, c.hz, c.farms, c.mbps, c.procs, c.gws, c.t0, c.peak = turbines, sensors, hz, farms, mbps, {}, [], time.time(), 0
        clusters.append(c)
        (c.top / "f.toml").write_text('hq=%d\nfarms=%d\nedges=%d\nturbines=3\nwiring="site"\nfaults=true\nfirst_port=7400\nplace=[{nodes="*",hosts=["127.0.0.1"]}]\n' % (hq, farms, edges))
        subprocess.run([BIN, "up", c.top / "f.toml", "--dir", c.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
        c.nodes = {n["name"]: n for n in json.loads((c.dir / "layout.json").read_text())["nodes"]}
        c.token = (c.dir / "admin/token").read_text().strip()
        c.hqs, c.edges = [[k for k, n in c.nodes.items() if n["role"] == r] for r in ("hq", "edge")]
        if before: before(c)
        for k, n in c.nodes.items():
            if n["role"] != "sim": c.run(k)
        if not wait(lambda: c.get("/fleet"), 40): broken("no HQ")
        c.must("POST", "/catalog/import", {"sensors": "name,count,unit,hz\ntemp,%d,°C,%g\nprobe,1,°C,%g\n" % (sensors, hz, hz),
            "layout": "farm,turbine\n" + "".join("%d,%d\n" % (f + 1, t + 1) for f in range(farms) for t in range(turbines))}, b64=True)
        c.secrets = {f: c.must("POST", "/tokens", {"name": "gw%d" % f, "role": "gateway", "farm": f})["secret"] for f in range(1, farms + 1)}
    def run(c, name):
        n = c.nodes[name]; args = [n["role"], "--settings", "settings.toml"]; (c.dir / name).mkdir(exist_ok=True)
        if n["role"] == "link":
            args = ["link", "--control", n["web"]["bind"], "--mbps", str(c.mbps)] + [a for i, h in enumerate(c.hqs) for a in ("--udp", n["to_hq"][i]["bind"] + "=" + c.nodes[h]["peer"]["dial"])]
        log = open(c.dir / name / "log", "a")
        c.procs[name] = subprocess.Popen([BIN] + args, cwd=c.dir / name, stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=dict(os.environ, GOMAXPROCS="4" if n["role"] == "hq" else "2"))
    def restart(c, *names):
        for n in names: c.run(n)
        c.say("restart", *names)
    def kill(c, *names):
        for n in names: p = c.procs.pop(n); p.kill(); p.wait()
        c.say("kill", *names)
    def pause(c, n): c.procs[n].send_signal(signal.SIGSTOP); c.say("pause", n)
    def resume(c, n): c.procs[n].send_signal(signal.SIGCONT); c.say("resume", n)
    def crawl(c, n, share, until):
        def go(p=c.procs[n]):
            used = lambda: time.clock_gettime(~p.pid << 3 | 2)
            began, had = time.time(), used()
            while c.now() < until and p.poll() is None:
                if used() - had < share * (time.time() - began): p.send_signal(signal.SIGCONT); time.sleep(.003)
                else: p.send_signal(signal.SIGSTOP); time.sleep(.02)
            p.send_signal(signal.SIGCONT)
            c.say("end of crawl")
        c.say("crawl", n); spawn(go)
    def link(c, up=True, farm=1, **more):
        c.must("PATCH", "/v1/conditions", {"cut_up": not up, "cut_down": not up, **more}, "f%d-link-1" % farm)
        if farm == 1: c.say("link", "up" if up else "down", more)
    def now(c): return time.time() - c.t0
    def say(c, *a): print("[%4.0f]" % c.now(), *a, flush=True)
    def until(c, t):
        while c.now() < t: time.sleep(min(.2, max(0, t - c.now())))
    def call(c, method, path, body=None, node="hq-1", timeout=15):
        h = http.client.HTTPConnection(c.nodes[node]["web"]["dial"], timeout=timeout)
        try:
            h.request(method, path if path.startswith(("/metrics", "/debug", "/v1")) else "/api/v1" + path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + c.token, "Content-Type": "application/json"})
            r = h.getresponse(); return r.status, r.read()
        except (OSError, http.client.HTTPException) as e: return 0, repr(e).encode()
        finally: h.close()
    def get(c, path, node=None, timeout=10):
        for n in [node] if node else c.hqs:
            s, b = c.call("GET", path, node=n, timeout=timeout)
            if s == 200: return json.loads(b)
    def must(c, method, path, body=None, node="hq-1", b64=False):
        s, b = c.call(method, path, body, node)
        if b64 and s == 400:
            import base64
            s, b = c.call(method, path, {k: base64.b64encode(v.encode()).decode() for k, v in body.items()}, node)
        if not 200 <= s < 300: broken("%s %s: %s %s" % (method, path, s, b[:400]))
        return json.loads(b or "null")
    def rules(c, *texts):
        ids = [c.must("POST", "/rules", {"text": t, "confirm": True})["id"] for t in texts]
        v = c.get("/node")["config"]
        if not wait(lambda: all((c.get("/node", e) or {}).get("config", 0) >= v for e in c.edges), 60): broken("no rules at the farm")
        return ids
    def leader(c, farm=1):
        for e in c.edges:
            if c.nodes[e]["farm"] == farm and e in c.procs:
                for m in ((c.get("/fleet", e, 2) or {}).get("farms") or [{}])[0].get("edges") or []:
                    if m.get("leader"): return m["name"]
    def start(c, hot, probe, away=lambda f, t, now: False, procs=1, most=20):
        """hot(farm, turbine, tick) says whether all temps are hot, or gives a set of those that are; probe the same. Tick k is at k / hz s. A gateway keeps all that is not acknowledged."""
        c.t0 = float(int(time.time()) + 3); c.hot, c.probe = hot, probe
        keys = [(f, t) for f in range(1, c.farms + 1) for t in range(1, c.turbines + 1)]
        c.acked, c.errors = mp.RawArray("l", len(keys)), mp.RawArray("l", 2)
        async def gateway(i, f, t, tls):
            edges = [c.nodes[e]["influx"]["dial"].split(":") for e in c.edges if c.nodes[e]["farm"] == f]
            at, w, k, texts = t, None, -35 * c.hz, {}
            def line(k):
                h = hot(f, t, k)
                if h not in texts: texts[h] = ",".join("temp_%d=%d" % (s, 99 if h is True or h and s in h else 20) for s in range(1, c.sensors + 1))
                return "m,turbine=%d %s%s %d\n" % (t, texts[h], {None: "", True: ",probe=99", False: ",probe=20"}[probe(f, t, k)], int(c.t0) * 10**9 + k * 10**9 // c.hz)
            while True:
                await asyncio.sleep(max(0, k / c.hz - c.now()) + .001)
                if away(f, t, c.now()):
                    if w: w.transport.abort(); w = None
                    await asyncio.sleep(.1); continue
                to = max(k + 1, min(k + most, int(c.now() * c.hz) + 1)); body = "".join(map(line, range(k, to))).encode()
                try:
                    async with asyncio.timeout(arg("timeout", 5.0)):
                        if not w: r, w = await asyncio.open_connection(*edges[at % len(edges)], ssl=tls)
                        w.write(b"POST /api/v2/write HTTP/1.1\r\nHost: e\r\nAuthorization: Token %s\r\nContent-Length: %d\r\n\r\n%s" % (c.secrets[f].encode(), len(body), body))
                        head = await r.readuntil(b"\r\n\r\n")
                        if head[9:12] != b"204":
                            if head[9:12] != b"503" and c.errors[1] < 3: c.errors[1] += 1; print(head, await r.read(300), flush=True)
                            raise OSError()
                    k = c.acked[i] = to
                except (OSError, EOFError, asyncio.TimeoutError):
                    if w: w.transport.abort()
                    w = None; at += 1; c.errors[0] += 1; await asyncio.sleep(.5)
        def main(p):
            signal.signal(signal.SIGTERM, signal.SIG_DFL); sys.excepthook = sys.__excepthook__
            tls = ssl.create_default_context(cafile=c.dir / "f1-sim-1/data/credentials/ca.pem"); tls.check_hostname = False
            async def every(): await asyncio.gather(*(gateway(i, *key, tls) for i, key in enumerate(keys) if i % procs == p))
            asyncio.run(every())
        for p in range(procs):
            g = mp.Process(target=main, args=(p,), daemon=True); g.start(); c.gws.append(g)
        spawn(c.measure)
    def lag(c): return c.now() - min(c.acked) / c.hz
    def measure(c):
        old, sent, host = {}, 0, stolen()
        while True:
            time.sleep(10 - c.now() % 10); row = []
            for n in (c.hqs + c.edges)[:8]:
                p = c.procs.get(n)
                if p and p.poll() is not None and not hasattr(c, "stopping"): finish(False, "%s stopped by itself:\n%s" % (n, (c.dir / n / "log").read_text()[-3000:]))
                try: w = open("/proc/%d/stat" % p.pid).read().split()
                except (AttributeError, OSError): row.append("-"); continue
                cpu, rss = (int(w[13]) + int(w[14])) / 100, int(w[23]) >> 8; c.peak = max(c.peak, rss)
                was = old.get(p.pid, (0, c.now() - 10)); old[p.pid] = cpu, c.now()
                row.append("%.1f/%dM" % ((cpu - was[0]) / (c.now() - was[1]), rss))
            row.append("(stolen %.1f idle %.1f)" % tuple((a - b) / 10 for a, b in zip(stolen(), host))); host = stolen()
            f = ((c.get("/fleet", timeout=2) or {}).get("farms") or [{}])[0]
            b = (c.get("/v1/stats", "f1-link-1") or {}).get("up", {}).get("bytes", 0)
            c.say(*row, "| gw lag %.0f err %d | %dkB/s" % (c.lag(), c.errors[0], (b - sent) / 1e4), f.get("alerting"), "cuts", f.get("open_cuts"), " ".join("%s%s:%.0f" % (e.get("state"), "*" * e.get("leader", 0), e.get("horizon_lag_s", 0)) for e in f.get("edges") or []),
                  *[s for s in ("collecting", "partial") if (c.get("/alerts?limit=1&state=" + s, timeout=2) or {}).get("alerts")], "active" * bool((c.get("/alerts?limit=1&active=true", timeout=2) or {}).get("alerts"))); sent = b
    def alerts(c, query="", node=None):
        page = ""
        while True:
            got = wait(lambda: c.get("/alerts?limit=10000&" + query + page, node, 60), 60)
            if got is None: finish(False, "no list of alerts")
            yield from got.get("alerts") or []
            if not got.get("next"): return
            page = "&page=" + got["next"]
    def calm(c):
        return c.lag() < 3 and not any((c.get("/alerts?limit=1&" + q) or {"alerts": 1}).get("alerts") for q in ("state=collecting", "state=partial", "state=pending", "active=true", "standing=provisional"))
    def expected(c, rule, fn, last, quiet=10, sensors=None):
        """Each episode's (rule, farm, turbine, sensor, tick)."""
        want = set()
        for f in range(1, c.farms + 1):
            for t in range(1, c.turbines + 1):
                prior = {}
                for k in range(int(last * c.hz)):
                    h = fn(f, t, k)
                    for s in () if not h else range(1, (sensors or c.sensors) + 1) if h is True else h:
                        if k - prior.get(s, -1e9) > quiet * c.hz + 1: want.add((rule, f, t, s, k))
                        prior[s] = k
        return want
    def check(c, want, rules):
        got, count, shown, late, c.ends = collections.Counter(), collections.Counter(), {}, collections.defaultdict(list), []
        for a in c.alerts():
            word = (a["rule"], a.get("standing"), a["state"], "active" if a.get("active") else "ended", "without" * bool(a.get("without"))); count[word] += 1; shown.setdefault(word, a)
            if a["rule"] in rules and a.get("standing") != "withdrawn":
                got[a["rule"], a["farm"], a["turbine"], a.get("sensor", 1), round((ts(a["time"]) - c.t0) * c.hz)] += 1
                late[a["rule"]].append((round(ts(a["received"]) - ts(a["time"]), 1), round(ts(a["raised"]) - ts(a["time"]), 1), round(ts(a["time"]) - c.t0)))
                if a.get("saved"): c.ends.append(ts(a["saved"]) - c.t0)
        missed, extra = want - got.keys(), [k for k, n in got.items() if k not in want or n > 1]
        c.say("wanted", len(want), "missed", len(missed), "extra", len(extra), dict(count), "peak", c.peak, "last saved", max(c.ends or [0]))
        for name, l in (("missed", missed), ("extra", extra)):
            if l: c.say(name, "by tick", sorted(collections.Counter(k[4] for k in l).items())[:30], "by turbine", sorted(collections.Counter(k[2] for k in l).items())[:30])
        for r, l in late.items(): l.sort(); c.say("rule", r, "(to HQ, at farm, at): median", l[len(l) // 2], "worst", l[-1:-60:-4] if len(l) < 3000 else l[-1])
        bad = [w for w in count if w[1:4] != ("confirmed", "complete", "ended")]
        for w in bad: c.say(json.dumps(shown[w]), json.dumps((c.get("/alerts/%s/snapshot" % shown[w]["id"]) or {}).get("missing"))[:700])
        for r in rules: c.say("coverage", r, json.dumps((c.get("/rules/%d" % r) or {}).get("coverage"))[:700])
        c.say("problems", [(f.get("problems"), [e.get("problems") for e in f.get("edges") or []]) for f in (c.get("/fleet") or {}).get("farms", [])][:2])
        c.missed, c.extra, c.count = missed, extra, count
        return not (missed or extra or bad)
    def stop(c):
        c.stopping = True
        for g in c.gws: g.kill()
        for p in list(c.procs.values()): p.kill(); p.wait()
        if os.environ.get("LOGS"):
            for n in c.hqs + c.edges: shutil.copy(c.dir / n / "log", "%s.%s.log" % (os.environ["LOGS"], n))
        shutil.rmtree(c.top, ignore_errors=True)
    def profile(c, n, seconds=5):
        if os.environ.get("LOGS"):
            for kind, path in (("cpu", "profile?seconds=%d" % seconds), ("heap", "heap"), ("go", "goroutine")):
                Path("%s.%s.%d.%s" % (os.environ["LOGS"], n, c.now(), kind)).write_bytes(c.call("GET", "/debug/pprof/" + path, node=n, timeout=40)[1])

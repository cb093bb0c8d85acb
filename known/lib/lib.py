"""Shared by the cases: a small real cluster on loopback, a canary alert, and meters. Standard library only."""

import calendar
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import atexit

BIN = os.environ["WINDSNAP"]
PROC = os.sep + "proc"
TICK = os.sysconf("SC_CLK_TCK")


def ts(s):
    return calendar.timegm(time.strptime(s[:19], "%Y-%m-%dT%H:%M:%S")) + float("0" + s[19:-1])


def iso(t):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t)) + ".%03dZ" % (t % 1 * 1000)


def say(*a):
    print(time.strftime("%H:%M:%S"), *a, flush=True)


def bg(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def finish(ok, figure):
    atexit._run_exitfuncs()
    print(figure, flush=True)
    os._exit(0 if ok else 1)


class Cluster:
    def __init__(
        s,
        turbines=6,
        edges=3,
        hq=1,
        farms=1,
        link="",
        fleet="",
        edge="",
        field=False,
        sim=True,
        only=None,
        history=0,
        cap_mb=16000,
        signed=0,
    ):
        s.root = tempfile.mkdtemp(prefix="ws")
        s.dir = os.path.join(s.root, "c")
        s.turbines = turbines
        s.up = s.sim = None
        s.done = False
        s.cap = cap_mb
        s.capped = False
        s.lag = 0
        s.peak = {}
        s.lock = threading.Lock()
        atexit.register(s.stop)
        signal.signal(signal.SIGTERM, lambda *_: finish(False, "stopped"))
        f = os.path.join(s.root, "f.toml")
        open(f, "w").write(f"turbines={signed or turbines}\nedges={edges}\nhq={hq}\nfarms={farms}\n{fleet}\n[link]\n{link}\n")
        subprocess.run([BIN, "up", f, "--dir", s.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
        lay = json.load(open(os.path.join(s.dir, "layout.json")))
        s.nodes = {n["name"]: n for n in lay["nodes"]}
        if signed:
            lay["fleet"]["Turbines"] = turbines
            json.dump(lay, open(os.path.join(s.dir, "layout.json"), "w"))  # The gateway may send more turbines than are simulated.
        s.edges = [n for n in s.nodes if n.startswith("f1-edge")]
        s.influx = []
        s.mqtt = []
        for i, e in enumerate(s.edges):
            p = os.path.join(s.dir, e, "settings.toml")
            extra = edge + "\n"
            if field:
                b = lay["port_blocks"][0] + 50 + 2 * i
                s.influx.append(b)
                s.mqtt.append(b + 1)
                extra += f"influx='127.0.0.1:{b}'\nmqtt='127.0.0.1:{b + 1}'\n"
            t = open(p).read()
            open(p, "w").write(extra + t)
        s.token = open(os.path.join(s.dir, "admin", "token")).read().strip()
        s.up = subprocess.Popen(
            [BIN, "up", "--dir", s.dir, "--console"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        out = ""
        for l in s.up.stdout:
            out += l
            if l.startswith("link-down"):
                break
        else:
            raise SystemExit("the cluster did not start: " + out)
        s.do("kill f1-sim-1")
        s.gw = os.path.join(s.dir, "f1-sim-1", "data")
        s.ingest = [s.nodes[e]["ingest"]["dial"] for e in s.edges]
        s.find()
        s.last = s.read()
        if sim:
            s.start_sim(only, history, "--all-100hz" if "all_100hz" in fleet else None)
        bg(s.guard)

    def start_sim(s, only=None, history=0, flag=None):
        a = [BIN, "sim", "--data", s.gw, "--edges", ",".join(s.ingest), "--turbines", str(s.turbines), "--stdin", "--for", "80m"]
        a += (["--only", only] if only else []) + (["--history", f"{history}s"] if history else []) + ([flag] if flag else [])
        s.sim = subprocess.Popen(
            a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(os.path.join(s.root, "sim.log"), "a"), text=True
        )
        s.pids["sim"] = s.sim.pid
        ready = threading.Event()

        def rd():
            for l in s.sim.stdout:
                r = json.loads(l)
                if r["type"] == "ready":
                    ready.set()
                if r["type"] == "progress":
                    s.lag = max(s.lag, r.get("lag_s", 0))
                    s.progress = r
                if r["type"] == "refused":
                    say("sim refused", l.strip())

        bg(rd)
        ready.wait(120)

    def find(s):
        s.pids = getattr(s, "pids", {})
        for t in os.listdir(f"{PROC}/{s.up.pid}/task"):
            for p in open(f"{PROC}/{s.up.pid}/task/{t}/children").read().split():
                try:
                    c = open(f"{PROC}/{p}/cmdline").read() + os.readlink(f"{PROC}/{p}/cwd")
                except OSError:
                    continue
                for n in s.nodes:
                    if n in c and "sim" not in n:
                        s.pids[n] = int(p)
                if "\0link\0" in c:
                    s.pids["f1-link-1"] = int(p)

    def do(s, line):
        s.up.stdin.write(line + "\n")
        s.up.stdin.flush()
        r = s.up.stdout.readline().strip()
        if line.startswith("restart"):
            s.find()
        return r

    def event(s, **e):
        with s.lock:
            s.sim.stdin.write(json.dumps(dict(farm=1, **e)) + "\n")
            s.sim.stdin.flush()

    def addr(s, node):
        h, p = s.nodes[node]["web"]["dial"].split(":")
        return h, int(p)

    def raw(s, path, body=None, method=None, node="hq-1", timeout=60, prefix="/api/v1", headers={}):
        c = http.client.HTTPConnection(*s.addr(node), timeout=timeout)
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        c.request(
            method or ("POST" if body is not None else "GET"),
            prefix + path,
            body,
            {"Authorization": "Bearer " + s.token, "Content-Type": "application/json", **headers},
        )
        return c.getresponse()

    def api(s, *a, **k):
        r = s.raw(*a, **k)
        b = r.read()
        try:
            return r.status, json.loads(b)
        except ValueError:
            return r.status, b

    def rule(s, text, **k):
        st, r = s.api("/rules", dict(text=text, confirm=True, **k))
        if st >= 300:
            raise SystemExit(f"rule refused: {text}: {r}")
        return r["id"]

    def link(s, **c):
        return s.api("/v1/conditions", c, "PATCH", "f1-link-1", prefix="")

    def linkstats(s):
        return s.api("/v1/stats", node="f1-link-1", prefix="")[1]

    def metric(s, name, node="hq-1"):
        t = s.raw("/metrics", prefix="", node=node, timeout=10).read().decode()
        return sum(float(l.split()[-1]) for l in t.splitlines() if l.startswith(name))

    def farm(s, node="hq-1"):
        return s.api("/fleet", node=node, timeout=10)[1]["farms"][0]

    def read(s):
        r = {"t": time.time()}
        for n, p in list(s.pids.items()):
            try:
                f = open(f"{PROC}/{p}/stat").read().rsplit(")", 1)[1].split()
                r[n] = ((int(f[11]) + int(f[12])) / TICK, int(f[21]) * 4096 >> 20)
            except OSError:
                pass
        cpus = {f"cpu{i}" for i in os.sched_getaffinity(0)}
        r["idle"] = sum(int(l.split()[4]) + int(l.split()[5]) for l in open(PROC + "/stat") if l.split()[0] in cpus) / TICK
        return r

    def guard(s):  # The cap on memory.
        while not s.done:
            r = s.read()
            for n in s.pids:
                if n in r:
                    s.peak[n] = max(s.peak.get(n, 0), r[n][1])
            if sum(r[n][1] for n in s.pids if n in r) > s.cap:
                s.capped = True
                say("memory cap reached", s.peak)
                s.kill()
                return
            time.sleep(0.2)

    def meter(s):
        a, b = s.last, s.read()
        s.last = b
        dt = b["t"] - a["t"]
        lag, s.lag = s.lag, 0
        f = lambda n: f"{(b[n][0] - a[n][0]) / dt:.2f}c/{b[n][1]}M" if n in a and n in b else "-"
        return f"edges {' '.join(map(f, s.edges))} hq {f('hq-1')} sim {f('sim')} idle {(b['idle'] - a['idle']) / dt:.1f}c gwlag {lag:.1f}"

    def log(s, node):
        return open(os.path.join(s.dir, node, "log"), errors="replace").read()

    def perf(s, node, secs, out):
        if os.environ.get("PERF"):
            return subprocess.Popen(
                [
                    "perf",
                    "record",
                    "-q",
                    "-g",
                    "-F",
                    "199",
                    "-p",
                    str(s.pids[node]),
                    "-o",
                    os.path.join(os.environ["PERF"], out),
                    "--",
                    "sleep",
                    str(secs),
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )

    def kill(s):
        for p in (s.sim, s.up):
            if p and p.poll() is None:
                p.kill()
                p.wait()

    def stop(s):
        if s.done:
            return
        s.done = True
        if s.sim and s.sim.poll() is None:
            s.sim.kill()
        if s.up and s.up.poll() is None:
            s.up.send_signal(signal.SIGINT)
            try:
                s.up.wait(15)
            except subprocess.TimeoutExpired:
                s.up.kill()
        if os.environ.get("KEEP"):
            say("kept", s.root)
        else:
            shutil.rmtree(s.root, ignore_errors=True)

    def feed(s, node, query, handle):
        def run():
            cursor = ""
            while not s.done:
                try:
                    r = s.raw("/feed?" + query + (f"&cursor={cursor}" if cursor else ""), node=node, timeout=120)
                    for l in r:
                        if l.startswith(b"data:"):
                            now = time.time()
                            b = json.loads(l[5:])
                            cursor = b.get("cursor", cursor)
                            for e in b.get("events") or []:
                                handle(now, e)
                except Exception:
                    pass
                time.sleep(0.2)

        bg(run)


class Canary:
    """A real, unrelated alert: one hot brake sample. Times run from the sample (so they include up to 0.1 s of batching)."""

    def __init__(s, c, every=4, turbines=None, text="read brake temp | critical if above 250 | clear after 1s", name="canary"):
        s.c = c
        s.id = c.rule(text, name=name)
        s.shots = []
        s.on = True
        s.every = every
        s.turbines = turbines or list(range(1, c.turbines + 1))
        c.feed("hq-1", f"rule={s.id}", lambda n, e: s.seen("hq", n, e))
        for e in c.edges[:1]:
            c.feed(e, f"rule={s.id}", lambda n, e: s.seen("farm", n, e))
        time.sleep(2)
        bg(s.run)

    def run(s):
        for i in range(2000):
            if s.c.done or s.c.capped:
                return
            if s.on:
                t = s.turbines[i % len(s.turbines)]
                at = time.time() + 0.3
                s.shots.append(dict(turbine=t, at=at))
                try:
                    s.c.event(type="spike", turbine=t, kind="brake temp", value=300, at=iso(at))
                except OSError:
                    return
            time.sleep(s.every)

    def seen(s, where, now, e):
        a = e["alert"]
        t = ts(a["time"])
        for x in s.shots:
            if x["turbine"] == a.get("turbine") and abs(x["at"] - t) < 0.3:
                x.setdefault(where, now - t)
                x["id"] = a["id"]
                if where == "hq" and a["state"] in ("complete", "partial"):
                    x.setdefault(a["state"], now - t - 30)

    def pick(s, a=0, b=1e18):
        return [x for x in s.shots if a <= x["at"] < b and x["at"] < time.time()]

    def worst(s, key, a=0, b=1e18):
        now = time.time()
        return max([x.get(key, now - x["at"] - (30 if key == "complete" else 0)) for x in s.pick(a, b)] or [0])

    def text(s, a=0, b=1e18):
        xs = s.pick(a, b)
        o = f"n={len(xs)}"
        for k in ("farm", "hq", "complete", "partial"):
            v = sorted(x[k] for x in xs if k in x)
            if v:
                o += f" {k}[{len(v)}] p50 {v[len(v) // 2]:.2f} max {v[-1]:.2f}"
        return o


# The batch protocol.
def gateway_tls(c, cert=True):
    x = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    x.check_hostname = False
    x.load_verify_locations(os.path.join(c.gw, "credentials", "ca.pem"))
    if cert:
        x.load_cert_chain(os.path.join(c.gw, "credentials", "node.pem"))
    return x


def msg(t, body=b""):
    return struct.pack(">I", len(body) + 1) + t + body


def run(kind, first, sensors, rows, seq, start, step, values, flags=0, inc=1):
    return struct.pack("<HHHHIIQqqq", kind, first, sensors, flags, rows, inc, seq, start, step, 0) + values


def batch(a, b, runs=b"", before=0):
    return msg(b"B", struct.pack("<qqB", a, b, before) + runs)


class Gateway:
    def __init__(g, c, turbine, edge=0, components=None, ctx=None, opened=True):
        h, p = c.ingest[edge].split(":")
        k = socket.create_connection((h, int(p)), 20)
        k.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        g.s = (ctx or gateway_tls(c)).wrap_socket(k)
        g.buf = b""
        g.acked = 0
        g.errors = []
        g.closed = False
        g.welcome = g.position = None
        g.s.sendall(msg(b"H", json.dumps(dict(version=1, turbine=turbine, **({"components": components} if components else {}))).encode()))
        while g.welcome is None and not g.closed:
            g.poll(5)
        if g.closed:
            return
        g.kinds = {k["name"]: k for k in g.welcome["kinds"]}
        if opened:
            g.s.sendall(msg(b"O"))
            while g.position is None and not g.closed:
                g.poll(5)

    def poll(g, wait=0):
        g.s.settimeout(wait)
        try:
            d = g.s.recv(65536)
            if not d:
                g.closed = True
            g.buf += d
        except (ssl.SSLWantReadError, TimeoutError, BlockingIOError):
            d = b""
        except OSError:
            g.closed = True
            d = b""
        g.s.settimeout(30)
        while len(g.buf) >= 4 and len(g.buf) >= 4 + (n := struct.unpack(">I", g.buf[:4])[0]):
            t, b, g.buf = g.buf[4:5], g.buf[5 : 4 + n], g.buf[4 + n :]
            if t == b"w":
                g.welcome = json.loads(b)
            if t == b"p":
                g.position = struct.unpack("<q", b[:8])[0]
            if t == b"s":
                g.acked = struct.unpack("<q", b[:8])[0]
            if t == b"e":
                g.errors.append(json.loads(b))
        if d and not wait:
            g.poll()

    def send(g, b):
        g.s.sendall(b)
        g.poll()


def crowd(c, people, secs, mode, path, node="hq-1"):
    h, p = c.addr(node)
    return subprocess.Popen(
        [
            sys.executable,
            os.path.join(os.path.dirname(os.path.abspath(__file__)), "crowd.py"),
            h,
            str(p),
            str(people),
            str(secs),
            mode,
            path,
        ],
        stdout=subprocess.PIPE,
        text=True,
        env=dict(os.environ, TOKEN=c.token),
    )

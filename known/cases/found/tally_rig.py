"""Starts each machine as its own process with its own group id, so that nftables can part any two of them. Needs root and a network namespace."""
from ws import *
import glob


class Plant(Cluster):
    def __init__(self, hq=1, farms=1, edges=3, turbines=6, link="", edge_head="", edge_tail="", before=None, launch=None):
        self.clocks = collections.defaultdict(lambda: Clock(0))
        self.launch = launch or (lambda n: self.clocks[n] if os.environ.get("CLOCKS") else subprocess.Popen)
        self.top = tempfile.mkdtemp(prefix="ws-" + os.path.basename(sys.argv[0])[:-3] + "-")
        self.dir, self.turbines, self.up, self.mounts, self.farms = os.path.join(self.top, "c"), turbines, None, [], list(range(1, farms + 1))
        self.hqs = ["hq-%d" % i for i in range(1, hq + 1)]
        self.of = {f: ["f%d-edge-%d" % (f, i) for i in range(1, edges + 1)] for f in self.farms}
        self.edges, self.lock, self.faults, self.procs, self.blocks, self.crashed = sum(self.of.values(), []), threading.Lock(), [], {}, {}, []
        Cluster.all.append(self)
        fleet = os.path.join(self.top, "fleet.toml")
        open(fleet, "w").write("hq=%d\nfarms=%d\nedges=%d\nturbines=%d\ngenerators=1\nfaults=true\n" % (hq, farms, edges, turbines))
        subprocess.run([BIN, "up", fleet, "--dir", self.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
        self.nodes = {n["name"]: n for n in json.load(open(self.path("layout.json")))["nodes"]}
        self.web = {k: n["web"]["dial"] for k, n in self.nodes.items() if "web" in n}
        self.ingest = {k: n["ingest"] for k, n in self.nodes.items() if "ingest" in n}
        self.gid, self.influx, self.mqtt = {n: 7001 + i for i, n in enumerate(self.hqs + self.edges)}, {}, {}
        for e in self.edges:
            self.influx[e], self.mqtt[e] = free_port(), free_port()
            p = self.path(e, "settings.toml")
            given = {l.split("=")[0].strip() for l in edge_head.splitlines()}
            text = "influx='127.0.0.1:%d'\nmqtt='127.0.0.1:%d'\n%s\n" % (self.influx[e], self.mqtt[e], edge_head) + "".join(l for l in open(p) if "=" not in l or l.split("=")[0].strip() not in given) + edge_tail
            open(p, "w").write(text)
        if before:
            before(self)
        for f in self.farms:
            n = self.nodes["f%d-link-1" % f]
            udp = [a for h, to in zip(self.hqs, n["to_hq"]) for a in ("--udp", to["bind"] + "=" + self.nodes[h]["peer"]["dial"])]
            self.procs[n["name"]] = subprocess.Popen([BIN, "link", "--control", n["web"]["bind"], *udp, *link.split()], stdout=subprocess.DEVNULL, stderr=open(self.path(n["name"] + ".log"), "a"))
        for n in self.hqs + self.edges:
            self.start(n)
        self.token = open(self.path("admin", "token")).read().strip()
        self.ca = self.path("hq-1", "data", "credentials", "ca.pem")
        self.tls = ssl.create_default_context(cafile=self.ca)
        if not wait(lambda: all(self.call("GET", "/readyz", node=h, timeout=2)[0] == 200 for h in self.hqs), 40):
            broken("headquarters did not start")

    def start(self, n):
        p = self.procs[n] = self.launch(n)([BIN, "hq" if n in self.hqs else "edge", "--settings", "settings.toml"], cwd=self.path(n), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(self.path(n, "log"), "a"),
                                             group=self.gid[n], env={**os.environ, "GOMAXPROCS": "2", "WINDSNAP_POWER_SWITCH": "1"})
        p.meant = False

        def watch():
            p.wait()
            if not p.meant:
                self.crashed.append(n)
                say("STOPPED BY ITSELF:", n, p.returncode, self.log_end(n))
        spawn(watch)

    def log_end(self, n):
        text = open(self.path(n, "log"), errors="replace").read()
        m = re.search(r"^(panic|fatal error)", text, re.M)
        return text[m.start():][:2500] if m else text[-700:]

    def pid_of(self, n):
        return self.procs[n].pid if self.procs[n].poll() is None else None

    def end(self, n, how="kill"):
        p = self.procs[n]
        p.meant = True
        if p.poll() is None and how != "kill":
            p.send_signal(signal.SIGCONT)
            if how == "term":
                p.terminate()
            else:
                p.stdin.write(b"\n"), p.stdin.flush()
            try:
                p.wait(20)
            except subprocess.TimeoutExpired:
                say("had to kill", n)
        p.kill()
        p.wait()

    def filter(self):
        rules = "".join("  %s drop\n" % r for l in self.blocks.values() for r in l)
        marks = "".join("  meta skgid %d meta mark set %d\n" % (g, g) for g in self.gid.values())
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip t\ndelete table ip t\ntable ip t {\n chain o { type filter hook output priority 0;\n%s }\n chain i { type filter hook input priority 0;\n%s }\n}\n" % (marks, rules))

    def do(self, *lines):
        """Those of the console, and: stop N; part A>B (A's connections to B carry nothing), join A>B; no-hq N, to-hq N; no-gateways N, to-gateways N; up-down F, down-down F."""
        at, port = time.time(), lambda n, k="peer": int(self.nodes[n][k]["bind"].split(":")[1])
        with self.lock:
            was = dict(self.blocks)
            for l in lines:
                verb, n = l.split()
                if verb in ("kill", "power-off", "stop"):
                    self.end(n, {"stop": "term"}.get(verb, verb))
                elif verb == "wipe":
                    self.end(n)
                    for p in glob.glob(self.path(n, "data", "*")):
                        if os.path.basename(p) not in ("credentials", "setup-token.hash"):
                            shutil.rmtree(p) if os.path.isdir(p) else os.remove(p)
                elif verb == "restart":
                    self.end(n)
                    self.start(n)
                elif verb in ("pause", "resume"):
                    self.procs[n].send_signal(signal.SIGSTOP if verb == "pause" else signal.SIGCONT)
                elif verb in ("link-down", "link-up", "up-down", "down-down"):
                    self.call("PATCH", "/v1/conditions", {"cut_up": verb in ("link-down", "up-down"), "cut_down": verb in ("link-down", "down-down")}, "f%s-link-1" % n)
                elif verb.startswith("clock"):  # clock+60 N, clock+0 N
                    self.clocks[n].set(int(verb[5:]))
                elif verb == "cut-off":
                    self.blocks["cut", n] = ["meta mark %d tcp sport != %d" % (self.gid[n], port(n, "web")), "meta mark %d meta l4proto udp" % self.gid[n], "th dport %d" % port(n)]
                elif verb == "isolate":  # From its fellows only.
                    fellows = [x for x in self.gid if x[:2] == n[:2] and x != n]
                    self.blocks["cut", n] = ["meta mark %d tcp dport %d" % (self.gid[n], port(x)) for x in fellows] + ["tcp dport %d" % port(n)]
                elif verb == "part":
                    a, b = n.split(">")
                    self.blocks["part", n] = ["meta mark %d tcp dport %d" % (self.gid[a], port(b))]
                elif verb == "no-hq":
                    self.blocks["hq", n] = ["meta mark %d meta l4proto udp" % self.gid[n]]
                elif verb == "no-gateways":  # They are heard, and hear nothing.
                    self.blocks["gw", n] = ["tcp sport { %d, %d, %d }" % (port(n, "ingest"), self.influx[n], self.mqtt[n])]
                else:
                    self.blocks.pop(({"reconnect": "cut", "join": "part", "to-hq": "hq", "to-gateways": "gw"}[verb], n), None)
            if was != self.blocks:
                self.filter()
        say(", ".join(lines))
        self.faults += [(at, time.time(), l) for l in lines]

    def damage(self, n, R, pattern="log/*.tail", times=3):
        """Overwrites a few places in a machine's files."""
        files = [p for p in glob.glob(self.path(n, "data", pattern)) if os.path.isfile(p) and os.path.getsize(p)]
        for _ in range(times if files else 0):
            p = R.choice(files)
            with open(p, "r+b") as f:
                data = f.read().rstrip(b"\0")
                at, size = R.randrange(len(data) or 1), R.choice([1, 1, 512, 4096, 65536])
                size = min(size, len(data) - at)
                f.seek(at)
                f.write(bytes(b ^ 0x5a for b in data[at:at + size]) if R.random() < 0.6 or size == 1 else bytes(size))
            say("damaged", n, os.path.relpath(p, self.path(n, "data")), "at", at, "for", size, "of", len(data))

    def stop(self):
        for n, p in self.procs.items():
            p.meant = True
            p.kill()
            p.wait()
        for n in self.hqs + self.edges if os.environ.get("LOGS") else ():
            os.makedirs(os.environ["LOGS"], exist_ok=True)
            shutil.copy(self.path(n, "log"), os.path.join(os.environ["LOGS"], n))
        Cluster.stop(self)


class Clock:
    """Starts programs whose wall clock is off by whole seconds, as cases/open/operator/clocks.py does, and can set theirs while they run. The machine's clock is not touched."""

    def __init__(self, offset):
        self.offset, self.children = offset, []

    def __call__(self, args, **options):
        import clocks
        p = clocks.Clock(self.offset or 1)(args, **options)
        self.children.append((p, clocks._vdso(p.pid)[1] - 32 + 14))
        self.set(self.offset)
        return p

    def set(self, offset):
        self.offset = offset
        for p, at in self.children:
            if p.poll() is None:
                with open("/proc/%d/mem" % p.pid, "r+b", buffering=0) as mem:
                    mem.seek(at)
                    mem.write(struct.pack("<i", offset))


def play(c, turbine, hot, length=600, launch=subprocess.Popen):
    """windsnap's own Go client, by `sim --recording`: four sensors at 10 Hz. hot lists the seconds from which the oil is at 120 for 2 s. Each value has its tick in its decimals."""
    path = c.path("t%d.csv" % turbine)
    open(path, "w").write("time,oil temp,power,nacelle temp,rotor speed\n" + "".join("%.1f,%.4f,1000,30,12\n" % (n / 10, (120 if any(a * 10 <= n < a * 10 + 20 for a in hot) else 60) + n / 1e4) for n in range(length * 10)))
    c.procs["gw%d" % turbine] = launch([BIN, "sim", "--data", c.path("f1-sim-1", "data"), "--edges", ",".join(c.ingest[e]["dial"] for e in c.edges), "--only", str(turbine), "--recording", path],
                                       stdout=open(c.path("gw%d.out" % turbine), "w"), stderr=open(c.path("gw%d.log" % turbine), "w"))
    return time.time()

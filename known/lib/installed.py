"""A fleet that is set up as docs/install.md says, with `init` and `join`, in folders of its own and on loopback.

It has the calls of ws.Cluster. WINDSNAP_OLD names release 0.1.0's binary.
"""

from ws import *

OLD = os.environ.get("WINDSNAP_OLD", "windsnap-0.1.0")
_taken = set()


def free_ports(n=5):
    while True:
        p = random.randrange(2000, 3200) * 10
        try:
            for i in range(n):
                with socket.socket() as s:
                    s.bind(("127.0.0.1", p + i))
        except OSError:
            continue
        if p not in _taken:
            _taken.add(p)
            return p


class Fleet(Cluster):
    def __init__(self, hq=1, edges=3, turbines=6, sensors=SENSORS, binary=BIN, launch=None, edge_settings=""):
        self.top = tempfile.mkdtemp(prefix="ws-" + os.path.basename(sys.argv[0])[:-3] + "-")
        self.dir, self.up, self.mounts, self.binary, self.edge_settings = self.top, None, [], binary, edge_settings
        self.hqs, self.edges, self.turbines = [], [], turbines
        self.port, self.web, self.influx, self.mqtt, self.procs, self.others = {}, {}, {}, {}, {}, []
        self.launch = launch or subprocess.Popen
        Cluster.all.append(self)
        self.place("hq1")
        self.hqs.append("hq1")
        self.run(
            "hq1",
            "init",
            "--name",
            "hq1",
            "--address",
            "127.0.0.1",
            "--port",
            self.port["hq1"],
            "--data",
            self.path("hq1", "data"),
            check=True,
        )
        self.token = open(self.path("hq1", "etc", "admin.token")).read().strip()
        self.start("hq1")
        self.ready("hq1")
        self.token = self.must("POST", "/tokens", {"name": "boss", "role": "admin"})["secret"]
        self.tls = ssl.create_default_context(cafile=self.path("hq1", "etc", "ca.pem"))
        for i in range(2, hq + 1):
            self.join("hq%d" % i)
            self.ready("hq%d" % i)
        if sensors:
            self.catalog(sensors, turbines)
        self.gateway_token = self.must("POST", "/tokens", {"name": "gw", "role": "gateway", "farm": 1})["secret"] if sensors else None
        for i in range(1, edges + 1):
            self.join("edge%d" % i)
        if sensors:
            self.ready(*self.edges)
            self.settle()

    def place(self, node):
        p = self.port[node] = self.port.get(node) or free_ports()
        self.web[node], self.influx[node], self.mqtt[node] = "127.0.0.1:%d" % (p + 1), p + 3, p + 4

    def env(self, node):
        return {**{k: v for k, v in os.environ.items() if not k.startswith("WINDSNAP_")}, "WINDSNAP_DIR": self.path(node, "etc")}

    def settings(self, node):
        return self.path(node, "etc", "hq.toml" if node.startswith("hq") else "edge.toml")

    def run(self, node, *args, stdin="", check=False, binary=None, quiet=False, timeout=400):
        """Runs a command as that machine's technician. Returns (status, output)."""
        args = [str(a) for a in args]
        p = self.launch(
            [binary or self.binary, *args],
            env=self.env(node),
            cwd=self.top,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        out = p.communicate(stdin, timeout)[0].strip()
        if check and p.returncode:
            broken("%s: %s" % (args, out))
        if not check and not quiet:
            say("%s$ windsnap %s -> %d: %s" % (node, " ".join(args).replace(self.top, "."), p.returncode, out.replace(self.top, ".")))
        return p.returncode, out

    def join(self, node, *flags, farm=1, via=None, start=True, name=None):
        at_hq = node.startswith("hq")
        via = via or next(h for h in self.hqs if h != node and h in self.procs)
        code = self.must("POST", "/codes", {"hq": True} if at_hq else {"farm": farm}, via)["code"]
        self.place(node)
        self.run(
            node,
            "join",
            *([] if at_hq else ["--farm", farm]),
            "--name",
            name or node,
            "--address",
            "127.0.0.1",
            "--port",
            self.port[node],
            "--data",
            self.path(node, "data"),
            "--hq",
            "127.0.0.1:%d" % self.port[via],
            *flags,
            stdin=code,
            check=True,
        )
        if not at_hq:
            text = open(self.settings(node)).read()
            with open(self.settings(node), "w") as f:
                f.write(
                    "influx='127.0.0.1:%d'\nmqtt='127.0.0.1:%d'\n%s\n%s" % (self.influx[node], self.mqtt[node], self.edge_settings, text)
                )
        group = self.hqs if at_hq else self.edges
        if node not in group and (at_hq or farm == 1):
            group.append(node)
        if start:
            self.start(node)

    def start(self, *nodes, binary=None):
        for node in nodes:
            with open(self.path(node, "log"), "a") as log:
                self.procs[node] = self.launch(
                    [binary or self.binary, "hq" if node.startswith("hq") else "edge"], env=self.env(node), stdout=log, stderr=log
                )

    def halt(self, *nodes, how=signal.SIGTERM):
        procs = [self.procs.pop(n) for n in nodes]
        for p in procs:
            p.send_signal(how)
        for p in procs:
            p.wait(60)
        say("stopped" if how == signal.SIGTERM else "killed", *nodes)

    def kill(self, *nodes):
        self.halt(*nodes, how=signal.SIGKILL)

    def lose(self, node):
        """The machine and its disk are gone."""
        if node in self.procs:
            self.kill(node)
        for d in "data", "etc":
            shutil.rmtree(self.path(node, d))

    def ready(self, *nodes, limit=60):
        if not wait(lambda: all(self.call("GET", "/readyz", node=n, timeout=2)[0] == 200 for n in nodes), limit):
            broken("not ready: %s" % [(n, self.call("GET", "/readyz", node=n)) for n in nodes])

    def backup(self, folder="backup", node="hq1"):
        return self.run(node, "backup", "--settings", self.settings(node), self.path(folder))

    def restore(self, folder="backup", node="hq1"):
        """The steps of docs/storage.md."""
        self.halt(*[h for h in self.hqs if h in self.procs])
        for h in self.hqs:
            shutil.rmtree(self.path(h, "data", "archive"), ignore_errors=True)
        result = self.run(node, "restore", "--settings", self.settings(node), self.path(folder))
        self.start(*self.hqs)
        self.ready(*self.hqs)
        return result

    def by_hand(self, node=None, limit=60, **ask):
        """Takes a snapshot by hand, and waits for its record at headquarters."""
        a = self.must("POST", "/snapshots", {"farm": 1, "key": str(random.random()), **ask}, node)["alert"]
        wait(lambda: (self.get("/alerts/" + a["id"]) or {}).get("state") in ("complete", "partial"), limit, 0.5)
        return self.get("/alerts/" + a["id"]) or a

    def stop(self):
        for p in list(self.procs.values()) + self.others:
            p.kill()
        for p in list(self.procs.values()) + self.others:
            p.wait()
        super().stop()


def bulk(c, turbine, start, seconds, repeat=True):
    """Sends 100 sensors named `vibration` at 100 Hz, with random values, for some past seconds."""
    h = http.client.HTTPSConnection("127.0.0.1", c.influx[c.edges[turbine % len(c.edges)]], context=c.tls, timeout=30)
    rows = None
    for tick in range(int(start) * 100, int(start + seconds) * 100, 500):
        if not (rows and repeat):
            rows = [",".join("vibration_%d=%.12f" % (i, random.random()) for i in range(1, 101)) for _ in range(500)]
        body = "".join("scada,turbine=%d %s %d0000000\n" % (turbine, r, tick + i) for i, r in enumerate(rows))
        for attempt in range(5):
            h.request("POST", "/api/v2/write", body, {"Authorization": "Token " + c.gateway_token})
            r = h.getresponse()
            if (r.read(), r.status)[1] == 204:
                break
        else:
            broken("a write got %d" % r.status)


def lost_samples(c, gateway, turbines, at):
    """Takes a snapshot by hand of the oil temp, 10 s each side of a time. Returns the record, the turbine of each acknowledged sample that it lacks, and how many were due."""
    a = c.by_hand(turbines=turbines, sensors="oil temp", at=iso(at), before_s=10, after_s=10)
    have = {(r["stream"].split(".")[1], r["value"]) for r in c.samples(a) or []}
    due = [
        (n, v)
        for (n, s, tick), (v, answer) in list(gateway.sent.items())
        if s == "oil_temp" and answer == "ack" and abs(tick / 10 - ts(a["time"])) < 9.8
    ]
    return a, [n for n, v in due if ("turbine%d" % n, v) not in have], len(due)

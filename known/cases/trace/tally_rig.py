"""A cluster with full and hung disks, one-way links, and MQTT at QoS 0 and 2."""
from trace_rig import *
import glob

CONTROL = "control" in sys.argv[1:]


class Rig(Fleet):
    def __init__(self, hq=1, farms=1, edges=3, turbines=6, sensors=SHEET, links=("",), metered=(), settings="", before=None, addresses={}, edge_tail=""):
        """links has the flags of `windsnap link` for each of a farm's links."""
        self.top = tempfile.mkdtemp(prefix="ws-" + os.path.basename(sys.argv[0])[:-3] + "-")
        self.dir, self.turbines, self.up, self.mounts, self.farms = os.path.join(self.top, "c"), turbines, None, [], list(range(1, farms + 1))
        self.hqs = ["hq-%d" % i for i in range(1, hq + 1)]
        self.of = {f: ["f%d-edge-%d" % (f, i) for i in range(1, edges + 1)] for f in self.farms}
        self.edges, self.lock, self.faults, self.procs, self.cuts, self.died = sum(self.of.values(), []), threading.Lock(), [], {}, collections.Counter(), []
        Cluster.all.append(self)
        fleet = os.path.join(self.top, "fleet.toml")
        open(fleet, "w").write("hq=%d\nfarms=%d\nedges=%d\nturbines=%d\ngenerators=1\nfaults=true\n" % (hq, farms, edges, turbines))
        subprocess.run([BIN, "up", fleet, "--dir", self.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
        nodes = {n["name"]: n for n in json.load(open(self.path("layout.json")))["nodes"]}
        self.web = {k: n["web"]["dial"] for k, n in nodes.items() if "web" in n}
        self.ingest = {k: n["ingest"] for k, n in nodes.items() if "ingest" in n}
        self.port = {k: int(n["peer"]["bind"].split(":")[1]) for k, n in nodes.items() if "peer" in n}
        self.gid, ports = {n: 5000 + i for i, n in enumerate(self.hqs + self.edges)}, iter(range(20000, 30000))
        self.influx, self.mqtt, self.via, self.has_nft = {}, {}, {}, False
        for f in self.farms:
            for i, flags in enumerate(links, 1):
                name, self.via[f, i] = "f%d-link-%d" % (f, i), [next(ports) for _ in self.hqs]
                self.web[name] = "127.0.0.1:%d" % next(ports)
                udp = sum((["--udp", "127.0.0.1:%d=127.0.0.1:%d" % (p, self.port[h])] for p, h in zip(self.via[f, i], self.hqs)), [])
                self.procs[name] = subprocess.Popen([BIN, "link", "--control", self.web[name]] + udp + flags.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for e in self.of[f]:
                self.influx[e], self.mqtt[e], to = next(ports), next(ports), lambda i: repr(["127.0.0.1:%d" % p for p in self.via[f, i]])
                more = "links=[%s]\n" % ",".join("{name='link%d',hq=%s,metered=%s}" % (i, to(i), str(i in metered).lower()) for i in range(1, len(links) + 1))
                p = self.path(e, "settings.toml")
                text = re.sub(r"(?m)^hq = .*$", "hq = " + to(1), open(p).read())
                open(p, "w").write("influx='127.0.0.1:%d'\nmqtt='127.0.0.1:%d'\n%s\n%s" % (self.influx[e], self.mqtt[e], settings, more * (len(links) > 1)) + text + edge_tail)
        if before:
            before(self)
        for n in self.hqs + self.edges:
            shutil.copytree(self.path(n, "data"), self.path(n, "new"))
            self.start(n)
        self.token = open(self.path("admin", "token")).read().strip()
        if not wait(lambda: all(self.call("GET", "/readyz", node=n, timeout=2)[0] == 200 for n in self.hqs), 60):
            broken("the cluster did not start")
        ca = self.path("hq-1", "new", "credentials", "ca.pem")
        self.tls, self.certs, self.tokens = ssl.create_default_context(cafile=ca), {}, {}
        b = lambda s: base64.b64encode(s.encode()).decode()
        where = lambda a: a + "," + "unsecured" * a.startswith("opc")
        sheet = "farm,turbine,feeder,address,certificate\n" + "".join("%d,%d,%d,%s\n" % (f, t, 1 + (t - 1) // 4, where(addresses.get((f, t), ""))) for f in self.farms for t in range(1, turbines + 1))
        self.must("POST", "/catalog/import", {"sensors": b(sensors), "layout": b(sheet)})
        for f in self.farms:
            self.certs[f] = ssl.create_default_context(cafile=ca)
            self.certs[f].check_hostname = False
            self.certs[f].load_cert_chain(self.path("f%d-sim-1" % f, "data", "credentials", "node.pem"))
            for i in range(3):
                self.tokens[f, i] = self.must("POST", "/tokens", {"name": "gw%d-%d" % (f, i), "role": "gateway", "farm": f})["secret"]
        self.gateway_token = self.tokens[1, 0]
        self.settle()

    def start(self, n):
        self.procs[n] = subprocess.Popen([BIN, "hq" if n in self.hqs else "edge", "--settings", "settings.toml"], cwd=self.path(n), group=self.gid[n],
                                         stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(self.path(n, "log"), "a"),
                                         env=dict(os.environ, GOMAXPROCS="2", WINDSNAP_POWER_SWITCH="1"))  # As `windsnap up` sets them.

    def end(self, n, how):
        p = self.procs.pop(n, None)
        if p and p.poll() is not None:
            self.died.append((n, p.returncode))
            say(n, "HAD STOPPED BY ITSELF", p.returncode)
        elif p:
            if how == "power-off":
                os.write(p.stdin.fileno(), b"0")
            else:
                p.send_signal(signal.SIGTERM if how == "stop" else signal.SIGKILL)
            p.send_signal(signal.SIGCONT)
            p.wait()

    def firewall(self):
        """Call it from before= if machines will be parted, since connections are marked as they begin."""
        rules = ["meta skgid %d ct state new ct mark set %d" % (g, g) for g in self.gid.values()]
        for (how, a, b), n in self.cuts.items():
            if n > 0 and how == "route":  # An edge can't reach the link, or one machine beyond it.
                rules += ["ct mark %d udp dport %d drop" % (self.gid[a], p) for l in self.via.values() for p, h in zip(l, self.hqs) if b in (h, "hq")]
            elif n > 0:
                chance = " numgen random mod 100 < 25" * (how == "lossy")
                rules += ["ct mark %d tcp dport %d%s drop" % (self.gid[a], self.port[b], chance)]  # On a's connections to b.
                rules += ["ct mark %d tcp sport %d%s drop" % (self.gid[b], self.port[a], chance)] * (how != "dial")  # a's answers to b.
        marks = len(self.gid)
        text = "flush ruleset\ntable ip t {\nchain o {type filter hook output priority 0\n%s\n}\nchain i {type filter hook input priority 0\n%s\n}\n}\n" % ("\n".join(rules[:marks]), "\n".join(rules[marks:]))
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def shape(self, link, **conditions):
        s, b = self.call("PATCH", "/v1/conditions", conditions, link)
        if s != 200:
            broken("the link's conditions: %s %s" % (s, b))

    def do(self, *lines):
        """The console's lines, and `part|mute|dial|lossy|route A,B` with their undoing by `un...`."""
        at, was = time.time(), dict(self.cuts)
        for line in lines:
            verb, n = line.split()
            if verb in ("kill", "power-off", "wipe", "stop"):
                self.end(n, verb)
                if verb == "wipe":
                    self.put_back(n, "new")
            elif verb == "restart":
                self.end(n, "kill")
                self.start(n)
            elif verb in ("pause", "resume"):
                self.procs[n].send_signal(signal.SIGSTOP if verb == "pause" else signal.SIGCONT)
            elif verb == "fill":
                self.full.add(n)
                self.fillers[n] = spawn(self.keep_full, n)
            elif verb == "free":
                self.full.discard(n)
                self.fillers[n].join()
                os.remove(self.path(n, "data", "filler"))
            elif verb.startswith("hang"):  # hang20: each sync takes until 20 s from now, or 20 s.
                spawn(self.call, "POST", "/faults", {"type": "slow_disk", "delay_s": int(verb[4:]), "seconds": 2}, n, 2)
            elif verb == "unhang":
                pass
            elif verb in ("link-deaf", "link-mute"):
                self.shape("f%s-link-1" % n, **{"link-deaf": {"cut_down": True}, "link-mute": {"cut_up": True}}[verb])
            elif verb in ("link-down", "link-up"):
                for l in [l for l in self.web if l.startswith("f%s-link" % n)]:
                    self.shape(l, cut_up=verb == "link-down", cut_down=verb == "link-down")
            elif verb in ("cut-off", "reconnect"):
                for cut in [("mute", *pair) for m in self.gid if m != n for pair in ((m, n), (n, m))] + [("route", e, n if n in self.hqs else "hq") for e in self.edges if n in self.hqs or e == n]:
                    self.cuts[cut] += 1 if verb == "cut-off" else -1
            else:
                (a, b), how = n.split(","), verb.removeprefix("un")
                for cut in [("mute", a, b), ("mute", b, a)] if how == "part" else [(how, a, b)]:
                    self.cuts[cut] += -1 if verb.startswith("un") else 1
        if was != dict(self.cuts):
            self.firewall()
        self.faults += [(at, time.time(), l) for l in lines]
        say(", ".join(lines))

    full, fillers = set(), {}

    def keep_full(self, n):
        with open(self.path(n, "data", "filler"), "ab", buffering=0) as f:
            while n in self.full:
                for size in (1 << 20, 4096):
                    try:
                        while f.write(bytes(size)):
                            pass
                    except OSError:
                        pass
                time.sleep(0.3)

    def put_back(self, n, image):
        for p in glob.glob(self.path(n, "data", "*")):
            shutil.rmtree(p) if os.path.isdir(p) else os.remove(p)
        shutil.copytree(self.path(n, image), self.path(n, "data"), dirs_exist_ok=True)

    def stop(self):
        for n in list(self.procs):
            self.end(n, "kill")
        Cluster.stop(self)


class Early(Source):
    """A gateway that begins with the last 40 s, so that no window reaches back before its first sample."""

    def gather(self):
        self.tick -= 400 * (not self.log)
        Source.gather(self)


class AnyQos(Source):
    """At QoS 0 nothing is resent. A moment counts as taken once its edge has answered a ping after it, and another 1.3 s later."""

    def __init__(self, *a, qos=1, **more):
        self.qos, self.unsure = qos, []
        Source.__init__(self, *a, **more)

    def qos1(self, topic, payload, v5):
        if self.qos == 1:
            return Source.qos1(self, topic, payload, v5)
        self.packet, head = self.packet % 65535 + 1, struct.pack(">H", len(topic)) + topic.encode()
        number = struct.pack(">H", self.packet)
        if self.qos == 0:
            self.conn.packet(0x30, head + v5 + payload)
        for kind, body, answer in [(0xC0, b"", 0xD0)] if self.qos == 0 else [(0x34, head + number + v5 + payload, 0x50), (0x62, number, 0x70)]:
            self.conn.packet(kind, body)
            if (got := self.conn.next_packet())[0] != answer or got[1][2:3] >= b"\x80":
                raise EOFError(got)

    def run_field(self):
        if self.qos or self.protocol == "influx":
            return Source.run_field(self)
        while self.running:
            time.sleep(0.101 - (time.time() - self.phase / 1e9) % 0.1)
            self.gather()
            if self.away() or not self.queue:
                continue
            part, self.unsure = self.queue[:self.most], self.unsure if self.conn else []
            for m in part:
                m.sent = m.sent or time.time()
            try:
                asked = time.time()
                (self.spark if self.protocol == "sparkplug" else self.publish)(part)
                del self.queue[:len(part)]
                self.unsure += [(time.time(), m) for m in part]
                while self.unsure[0][0] < asked - 1.3:
                    m = self.unsure.pop(0)[1]
                    m.acked, m.by = time.time(), self.edge_name()
            except (OSError, EOFError) as e:
                self.errors.append((time.time(), self.edge_name(), repr(e)[:200]))
                self.hang_up()
                self.at += 1

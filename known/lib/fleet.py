"""More for ws.py: a cluster with several farms and power switches, gateways on every protocol, and watchers that record every answer."""

from ws import *
import select

SHEET = """name,component,count,unit,hz,min,max,kind,on change
oil temp,gearbox,2,°C,10,-50,200,,
power,grid,1,kW,10,-100,3500,,
nacelle temp,nacelle,1,°C,2,-50,200,,
rotor speed,rotor,1,rpm,10,0,40,,
brake temp,brake,1,°C,10,-50,200,,
yaw current,yaw,1,A,5,0,100,,
door,tower,1,,1,0,1,switch,yes
alarm code,control,1,,1,,,,yes
"""
# name: (component, count, ticks between samples or 0 for on change, usual value)
KINDS = {
    "oil temp": ("gearbox", 2, 1, 60),
    "power": ("grid", 1, 1, 1000),
    "nacelle temp": ("nacelle", 1, 5, 30),
    "rotor speed": ("rotor", 1, 1, 12),
    "brake temp": ("brake", 1, 1, 40),
    "yaw current": ("yaw", 1, 2, 10),
    "door": ("tower", 1, 0, 0),
    "alarm code": ("control", 1, 0, 0),
}
TICK = 100_000_000


def ns(text):
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S")) * 10**9 + int((text[20:-1] + "0" * 9)[:9])


class Fleet(Cluster):
    def __init__(self, hq=3, farms=1, edges=3, turbines=6, sensors=SHEET, link=""):
        self.top = tempfile.mkdtemp(prefix="ws-" + os.path.basename(sys.argv[0])[:-3] + "-")
        self.dir, self.turbines, self.up, self.mounts, self.farms = (
            os.path.join(self.top, "c"),
            turbines,
            None,
            [],
            list(range(1, farms + 1)),
        )
        self.hqs = ["hq-%d" % i for i in range(1, hq + 1)]
        self.of = {f: ["f%d-edge-%d" % (f, i) for i in range(1, edges + 1)] for f in self.farms}
        self.edges, self.lock, self.faults = sum(self.of.values(), []), threading.Lock(), []
        Cluster.all.append(self)
        fleet = os.path.join(self.top, "fleet.toml")
        open(fleet, "w").write(
            "hq=%d\nfarms=%d\nedges=%d\nturbines=%d\ngenerators=1\nfaults=true\nrelays=true\npower_switches=true\n[link]\n%s\n"
            % (hq, farms, edges, turbines, link)
        )
        for attempt in range(6):
            shutil.rmtree(self.dir, ignore_errors=True)
            subprocess.run([BIN, "up", fleet, "--dir", self.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
            layout = json.load(open(self.path("layout.json")))
            layout["nodes"] = [n for n in layout["nodes"] if "-sim-" not in n["name"]]  # Only their certificates are wanted.
            layout["fleet"]["Generators"] = 0
            json.dump(layout, open(self.path("layout.json"), "w"))
            self.web = {n["name"]: n["web"]["dial"] for n in layout["nodes"] if "web" in n}
            self.ingest = {n["name"]: n["ingest"] for n in layout["nodes"] if "ingest" in n}
            self.influx, self.mqtt = {}, {}
            for e in self.edges:
                self.influx[e], self.mqtt[e] = free_port(), free_port()
                p = self.path(e, "settings.toml")
                text = "influx='127.0.0.1:%d'\nmqtt='127.0.0.1:%d'\n" % (self.influx[e], self.mqtt[e]) + open(p).read()
                open(p, "w").write(text)
            self.up = subprocess.Popen(
                [BIN, "up", "--dir", self.dir, "--console"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            if any(line.startswith("link-down") for line in self.up.stdout):
                break
            time.sleep(random.random() * 2)
        else:
            broken("the cluster did not start")
        self.token = open(self.path("admin", "token")).read().strip()
        ca = self.path("hq-1", "data", "credentials", "ca.pem")
        self.tls, self.certs, self.tokens = ssl.create_default_context(cafile=ca), {}, {}
        b = lambda s: base64.b64encode(s.encode()).decode()
        sheet = "farm,turbine,feeder\n" + "".join(
            "%d,%d,%d\n" % (f, t, 1 + (t - 1) // 4) for f in self.farms for t in range(1, turbines + 1)
        )
        self.must("POST", "/catalog/import", {"sensors": b(sensors), "layout": b(sheet)})
        for f in self.farms:
            self.certs[f] = ssl.create_default_context(cafile=ca)
            self.certs[f].check_hostname = False
            self.certs[f].load_cert_chain(self.path("f%d-sim-1" % f, "data", "credentials", "node.pem"))
            for i in range(3):
                self.tokens[f, i] = self.must("POST", "/tokens", {"name": "gw%d-%d" % (f, i), "role": "gateway", "farm": f})["secret"]
        self.gateway_token = self.tokens[1, 0]
        self.settle()

    def do(self, *lines):
        at = time.time()
        Cluster.do(self, *lines)
        self.faults += [(at, time.time(), l) for l in lines]

    def kind_ids(self):
        w = Wire(self.certs[1], int(self.ingest[self.edges[0]]["bind"].split(":")[1]), 5)
        w.frame(b"H", json.dumps({"version": 1, "turbine": 1}).encode())
        kinds = json.loads(w.next_frame()[1])["kinds"]
        w.s.close()
        return {k["name"]: k["id"] for k in kinds}

    def any_hq(self, method, path, body=None, timeout=5):
        for h in random.sample(self.hqs, len(self.hqs)):
            s, b = self.call(method, path, body, h, timeout)
            if s not in (0, 503):
                break
        return s, b


class Wire:
    def __init__(self, tls, port, timeout):
        self.s, self.data = tls.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout), server_hostname="127.0.0.1"), b""
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def read(self, n):
        while len(self.data) < n:
            more = self.s.recv(65536)
            if not more:
                raise EOFError
            self.data += more
        out, self.data = self.data[:n], self.data[n:]
        return out

    def ready(self, wait):
        if self.data or self.s.pending():
            return True
        if not select.select([self.s], [], [], wait)[0]:
            return False
        was = self.s.gettimeout()
        self.s.settimeout(0)
        try:
            more = self.s.recv(65536)
            if not more:
                raise EOFError
            self.data += more
            return True
        except ssl.SSLWantReadError:
            return False
        finally:
            self.s.settimeout(was)

    def frame(self, kind, body=b""):
        self.s.sendall(struct.pack(">I", len(body) + 1) + kind + body)

    def next_frame(self):
        b = self.read(struct.unpack(">I", self.read(4))[0])
        return b[:1], b[1:]

    def packet(self, head, body):
        self.s.sendall(bytes([head]) + varint(len(body)) + body)

    def next_packet(self):
        kind, n, shift = self.read(1)[0], 0, 0
        while True:
            b = self.read(1)[0]
            n, shift = n | (b & 127) << shift, shift + 7
            if b < 128:
                return kind, self.read(n)


def varint(n):
    out = b""
    while True:
        out, n = out + bytes([n & 127 | (128 if n > 127 else 0)]), n >> 7
        if not n:
            return out


class Moment:
    """What one gateway read at one tick. rows are (kind's name, sensor from 1, value, quality, sequence number, source time)."""

    def __init__(self, tick, at, rows, before):
        self.tick, self.at, self.rows, self.before, self.sent, self.acked, self.refused, self.by = (
            tick,
            at,
            rows,
            before,
            None,
            None,
            None,
            None,
        )


class Source:
    """One gateway of one turbine. It never drops a sample: what has no answer goes again, to the next edge.

    protocol is batch, influx, mqtt3, mqtt5 or sparkplug. read(kind, sensor, tick) gives (value, quality), or None for no sample.
    offline(t) holds the buffer back; with newest_first, live samples then go before the backlog. skew(t) is its clock's error in seconds.
    """

    def __init__(
        self,
        c,
        ids,
        farm,
        turbine,
        kinds,
        protocol,
        read,
        flush=0.1,
        phase=0,
        offline=None,
        newest_first=False,
        skew=None,
        timeout=2,
        slot=0,
        direct=False,
        most=300,
        edge=None,
        only=None,
    ):
        self.__dict__.update(locals())
        self.log, self.queue, self.errors, self.running, self.sampling = [], [], [], True, True
        self.edges = only or c.of[farm]
        self.at = random.randrange(len(self.edges)) if edge is None else edge
        self.tick, self.seq, self.last, self.conn, self.packet, self.dark = int(time.time() * 10), collections.Counter(), {}, None, 0, True
        self.thread = spawn(self.run_batch if protocol == "batch" else self.run_field)

    def gather(self):
        while self.sampling and (self.tick + 1) * TICK + self.phase <= time.time_ns():
            self.tick += 1
            at, rows, alive = (
                self.tick * TICK + self.phase + (round(self.skew(self.tick / 10) * 1000) * 10**6 if self.skew else 0),
                [],
                False,
            )
            for k in self.kinds:
                _, count, every, _ = KINDS[k]
                for i in range(1, count + 1):
                    got = self.read(k, i, self.tick)
                    alive = alive or got is not None
                    if every and self.tick % every == 0:
                        self.seq[k, i] += 1
                        if got is not None:
                            rows.append((k, i, got[0], got[1], self.seq[k, i], at))
                    elif not every and got is not None:
                        if (k, i) not in self.last or self.last[k, i][2:4] != got or self.dark:
                            self.seq[k, i] += 1
                            self.last[k, i] = (k, i, got[0], got[1], self.seq[k, i], at)
                            rows.append(self.last[k, i])
                        elif self.protocol == "batch" and self.tick % 10 == 0:
                            r = self.last[k, i]
                            rows.append((k, i, r[2], r[3] | 4, r[4], r[5]))
            if rows or alive and self.protocol == "batch":
                m = Moment(self.tick, at, rows, int(self.dark))
                self.log.append(m)
                self.queue.append(m)
            self.dark = not alive

    def edge_name(self):
        return self.edges[self.at % len(self.edges)]

    def hang_up(self):
        if self.conn:
            (self.conn.s if isinstance(self.conn, Wire) else self.conn).close()
        self.conn = None

    def away(self):
        if self.offline and self.offline(time.time()):
            self.hang_up()
            time.sleep(0.05)
            return True

    def encode(self, m):
        out = [struct.pack("<qqB", m.at - TICK, m.at, m.before)]
        for k, i, v, q, seq, src in m.rows:
            out.append(
                struct.pack("<HHHHIIQqqqd", self.ids[k], i - 1, 1, 5 if q else 1, 1, 1, seq, m.at, 0, m.at - src, v)
                + (bytes([q]) if q else b"")
            )
        return b"".join(out)

    def run_batch(self):
        patience = 3
        while self.running:
            self.gather()
            if self.away():
                continue
            try:
                w = self.conn = Wire(
                    self.c.certs[self.farm], int(self.c.ingest[self.edge_name()]["bind" if self.direct else "dial"].split(":")[1]), 0.8
                )
                w.frame(
                    b"H",
                    json.dumps({"version": 1, "turbine": self.turbine, "components": sorted({KINDS[k][0] for k in self.kinds})}).encode(),
                )
                w.frame(b"O")
                while True:
                    kind, body = w.next_frame()
                    if kind == b"e":
                        raise EOFError(body)
                    if kind == b"p":
                        break
                out, done, heard, moved, due, sick = 0, 0, time.time(), time.time(), 0, None
                while self.running and not self.away():
                    self.gather()
                    now = time.time()
                    if now >= due:
                        due = now + self.flush - 0.02
                        for m in self.queue[out:]:
                            m.sent = m.sent or now
                            w.frame(b"B", self.encode(m))
                            out += 1
                    if not out:
                        moved = now
                    if w.ready(0.02):
                        kind, body = w.next_frame()
                        heard = time.time()
                        if kind == b"e":
                            raise EOFError(body)
                        if kind == b"s":
                            acked, _, _, _, flags = struct.unpack("<5q", body[:40])
                            sick = None if flags & 1 else sick or heard
                            for m in self.queue[: acked - done]:
                                m.acked, m.by, moved, patience = heard, self.edge_name(), heard, 3
                            del self.queue[: acked - done]
                            out, done = out - (acked - done), acked
                    elif now - heard > 0.7:
                        raise EOFError("no message")
                    if sick and now - sick > 2.5 and len(self.edges) > 1:
                        raise EOFError("unhealthy")
                    if now - moved > patience:
                        patience = min(patience * 2, 12)
                        raise EOFError("no acknowledgement")
            except (OSError, EOFError) as e:
                self.errors.append((time.time(), self.edge_name(), repr(e)[:200]))
                self.hang_up()
                self.at += 1
                time.sleep(0.05)
        self.hang_up()

    def run_field(self):
        due = time.time()
        while self.running:
            time.sleep(0.02)
            self.gather()
            if self.away() or not self.queue or time.time() < due and len(self.queue) < self.most:
                continue
            due = time.time() + self.flush - 0.02
            part = self.queue[-self.most :] if self.newest_first else self.queue[: self.most]
            for m in part:
                m.sent = m.sent or time.time()
            try:
                refusal = {"influx": self.post, "sparkplug": self.spark}.get(self.protocol, self.publish)(part)
                for m in part:
                    m.acked, m.by, m.refused = time.time(), self.edge_name(), refusal
                self.queue = self.queue[: -len(part)] if self.newest_first else self.queue[len(part) :]
            except (OSError, EOFError, http.client.HTTPException) as e:
                self.errors.append((time.time(), self.edge_name(), repr(e)[:200]))
                self.hang_up()
                self.at += 1
                due = 0
        self.hang_up()

    @staticmethod
    def name(k, i):
        return k.replace(" ", "_") + ("_%d" % i if KINDS[k][1] > 1 else "")

    def post(self, part):
        self.conn = self.conn or http.client.HTTPSConnection(
            "127.0.0.1", self.c.influx[self.edge_name()], context=self.c.tls, timeout=self.timeout
        )
        lines = []
        for m in part:
            for q in sorted({r[3] for r in m.rows}):
                lines.append(
                    "scada,turbine=%d%s %s %d\n"
                    % (
                        self.turbine,
                        ",quality=bad" if q else "",
                        ",".join("%s=%r" % (self.name(r[0], r[1]), float(r[2])) for r in m.rows if r[3] == q),
                        m.at,
                    )
                )
        self.conn.request("POST", "/api/v2/write", "".join(lines), {"Authorization": "Token " + self.c.tokens[self.farm, self.slot]})
        r = self.conn.getresponse()
        text = r.read().decode()
        if r.status not in (204, 400):
            raise EOFError("%d %s" % (r.status, text))
        return text[:300] if r.status == 400 else None

    def connect(self, v5):
        s = lambda x: struct.pack(">H", len(x)) + x.encode()
        self.conn = Wire(self.c.tls, self.c.mqtt[self.edge_name()], self.timeout)
        self.conn.packet(
            0x10,
            s("MQTT")
            + bytes([5 if v5 else 4, 0xC2, 0, 60])
            + v5
            + s("g%d-%d" % (self.turbine, self.slot))
            + s("gw")
            + s(self.c.tokens[self.farm, self.slot]),
        )
        if self.conn.next_packet()[1][1]:
            raise EOFError("connack")

    def qos1(self, topic, payload, v5):
        self.packet = self.packet % 65535 + 1
        self.conn.packet(0x32, struct.pack(">H", len(topic)) + topic.encode() + struct.pack(">H", self.packet) + v5 + payload)
        kind, b = self.conn.next_packet()
        if kind != 0x40:
            raise EOFError("packet %x %r" % (kind, b))
        return b[2:300].decode(errors="replace") if len(b) > 2 and b[2] >= 128 else None

    def publish(self, part):
        v5 = b"\0" if self.protocol == "mqtt5" else b""
        if not self.conn:
            self.connect(v5)
        records = [
            {
                "time": m.at // 10**6,
                **({"quality": "bad"} if q else {}),
                "values": {self.name(r[0], r[1]): r[2] for r in m.rows if r[3] == q},
            }
            for m in part
            for q in sorted({r[3] for r in m.rows})
        ]
        return self.qos1("windsnap/%d" % self.turbine, json.dumps(records).encode(), v5)

    def spark(self, part):
        num = lambda f, n: varint(f << 3) + varint(n)
        raw = lambda f, b: varint(f << 3 | 2) + varint(len(b)) + b

        def metric(r, old):
            b = raw(1, self.name(r[0], r[1]).encode()) + num(3, r[5] // 10**6) + num(4, 10) + (num(5, 1) if old else b"")
            if r[3]:
                b += raw(9, raw(1, b"Quality") + raw(2, num(1, 3) + num(3, 0)))
            return raw(2, b + varint(13 << 3 | 1) + struct.pack("<d", r[2]))

        def send(verb, metrics):
            self.spark_seq = 0 if verb == "NBIRTH" else (self.spark_seq + 1) % 256
            return self.qos1(
                "spBv1.0/farm%d-%d/%s/WTG%d" % (self.farm, self.slot, verb, self.turbine),
                num(1, time.time_ns() // 10**6) + b"".join(metrics) + num(3, self.spark_seq),
                b"\0",
            )

        if not self.conn:
            self.connect(b"\0")
            latest = {r[:2]: r for m in self.log[-20:] for r in m.rows}
            for m in self.log[-20:]:
                m.sent = m.sent or time.time()
            send("NBIRTH", [metric(r, False) for r in {**self.last, **latest}.values()])
        return send("NDATA", [metric(r, m.tick < self.tick - 10 * self.flush - 10) for m in part for r in m.rows])


class Watch:
    """Records every machine's feed and list, each revision's first download, and webhooks."""

    def __init__(self, c, lists=True, downloads=True):
        self.c, self.running = c, True
        self.events, self.beats, self.lists, self.first, self.hooks, self.wanted, self.asked = (
            [],
            [],
            [],
            {},
            [],
            collections.deque(),
            set(),
        )
        for n in c.hqs + c.edges:
            spawn(self.feed, n)
            if lists:
                spawn(self.poll, n)
        if downloads:
            spawn(self.fetch)
        hooks = self.hooks

        class H(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                hooks.append((time.time(), self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *a):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), H)
        spawn(server.serve_forever)
        c.must(
            "POST",
            "/webhooks",
            {
                "url": "http://127.0.0.1:%d/hook" % server.server_port,
                "events": ["alert_raised", "alert_confirmed", "alert_withdrawn", "alert_cleared", "snapshot_saved"],
            },
        )

    def feed(self, node):
        cursor = None
        while self.running:
            try:
                h = http.client.HTTPConnection(self.c.web[node], timeout=30)
                h.request(
                    "GET", "/api/v1/feed" + ("?cursor=" + cursor if cursor else ""), headers={"Authorization": "Bearer " + self.c.token}
                )
                for line in h.getresponse():
                    if line.startswith(b"data:"):
                        b, now = json.loads(line[5:]), time.time()
                        cursor = b.get("cursor") or cursor
                        if not b["events"]:
                            self.beats.append((now, node, ts(b["now"]), b.get("problem")))
                        for e in b["events"] or []:
                            a = e["alert"]
                            self.events.append((now, node, e["type"], a, b.get("problem")))
                            if a.get("revision") and (a["id"], a["revision"]) not in self.asked:
                                self.asked.add((a["id"], a["revision"]))
                                self.wanted.append((a["id"], a["revision"]))
            except (OSError, ValueError, http.client.HTTPException):
                pass
            time.sleep(0.1)

    def poll(self, node):
        while self.running:
            time.sleep(2 + 2 * random.random())
            at = time.time()
            b = self.c.get("/alerts?limit=20000", node)
            if b:
                self.lists.append(
                    (
                        at,
                        time.time(),
                        node,
                        b.get("problem"),
                        {
                            sys.intern(a["id"]): (
                                sys.intern(a.get("snapshot", "")),
                                sys.intern(a["state"]),
                                a.get("revision", 0),
                                sys.intern(a.get("standing", "confirmed")),
                                a["active"],
                            )
                            for a in b["alerts"] or []
                        },
                    )
                )

    def download(self, key, node, timeout=4):
        return self.c.call("GET", "/alerts/%s/samples?format=binary&revision=%d" % key, node=node, raw=True, timeout=timeout)

    def fetch(self):
        import zlib

        node = random.choice(self.c.hqs)
        while self.running:
            if not self.wanted:
                time.sleep(0.1)
                continue
            key = self.wanted.popleft()
            s, b = self.download(key, node)
            if s == 200:
                self.first[key] = (time.time(), node, zlib.compress(b, 1))
            else:
                node = random.choice(self.c.hqs)
                self.wanted.append(key)
                time.sleep(0.2)

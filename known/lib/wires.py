"""Small clients for the three ways in: line protocol, MQTT (with Sparkplug B) and the batch protocol."""

from ws import *

CONTROL = "control" in sys.argv[1:]
ms = lambda t=None: round(1000 * (time.time() if t is None else t))


def write(c, body, edge=0, path="/api/v2/write?precision=ms", timeout=30, headers=None):
    """Returns (status, text). Status 0 is no answer."""
    h = http.client.HTTPSConnection("127.0.0.1", c.influx[c.edges[edge]], context=c.tls, timeout=timeout)
    try:
        h.request(
            "POST",
            path,
            body if isinstance(body, bytes) else body.encode(),
            {"Authorization": "Token " + c.gateway_token, **(headers or {})},
        )
        r = h.getresponse()
        return r.status, r.read().decode().strip()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        h.close()


def probe(c, rule, turbine, node=None):
    """What a rule reads now: a number, "NaN" for unknown, or None."""
    got = c.get("/rules/%d/probe?farm=1&turbine=%d" % (rule, turbine), node)
    return got[0].get("value") if got else None


def varint(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def text(s):
    s = s.encode() if isinstance(s, str) else s
    return struct.pack(">H", len(s)) + s


class Mqtt:
    def __init__(self, c, edge=0, level=4, client="case", keep_alive=60, will=None, timeout=10, broker=None):
        """With broker, it connects to that port, with no TLS."""
        self.v5, self.id = b"\0" * (level == 5), 0
        self.sock = socket.create_connection(("127.0.0.1", broker or c.mqtt[c.edges[edge]]), timeout)
        if not broker:
            self.sock = c.tls.wrap_socket(self.sock, server_hostname="127.0.0.1")
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        last = self.v5 + text(will[0]) + text(will[1]) if will else b""
        self.send(
            0x10,
            text("MQTT")
            + bytes([level, 0xC2 | 4 * bool(will)])
            + struct.pack(">H", keep_alive)
            + self.v5
            + text(client)
            + last
            + text("gw")
            + text(c.gateway_token),
        )
        if self.read()[1][1]:
            raise ConnectionError("refused")

    def send(self, first, body):
        self.sock.sendall(bytes([first]) + varint(len(body)) + body)

    def take(self, n):
        data = b""
        while len(data) < n:
            more = self.sock.recv(n - len(data))
            if not more:
                raise ConnectionError("closed")
            data += more
        return data

    def read(self, seconds=12):
        self.sock.settimeout(seconds)
        first, size, shift = self.take(1)[0], 0, 0
        while True:
            byte = self.take(1)[0]
            size, shift = size | (byte & 127) << shift, shift + 7
            if byte < 128:
                return first, self.take(size)

    def publish(self, topic, payload, qos=1, properties=b""):
        """At QoS 1, waits for the PUBACK and returns (reason code, words)."""
        payload = payload if isinstance(payload, bytes) else (payload if isinstance(payload, str) else json.dumps(payload)).encode()
        self.id = self.id % 65535 + 1
        head = text(topic) + (struct.pack(">H", self.id) if qos else b"") + (varint(len(properties)) + properties if self.v5 else b"")
        self.send(0x30 | qos << 1, head + payload)
        while qos == 1:
            kind, b = self.read()
            if kind == 0x40:
                return (b[2] if len(b) > 2 else 0), b[7:].decode(errors="replace")

    def close(self):
        self.sock.close()


def number(field, n):
    return varint(field << 3) + varint(n)


def chunk(field, data):
    return varint(field << 3 | 2) + varint(len(data)) + data


def metric(name, value, at=None, kind=10, alias=None, quality=None, historical=False):
    """A Sparkplug B metric. Kind 10 is a double, 11 a boolean, 4 and 8 are 64-bit integers."""
    m = (chunk(1, name.encode()) + number(4, kind) if name else b"") + (number(2, alias) if alias is not None else b"")
    m += (number(3, at) if at else b"") + (number(5, 1) if historical else b"")
    if quality is not None:
        m += chunk(9, chunk(1, b"Quality") + chunk(2, number(1, 3) + number(3, quality)))
    if value is None:
        return chunk(2, m)
    if kind == 10:
        return chunk(2, m + varint(13 << 3 | 1) + struct.pack("<d", value))
    return chunk(2, m + number({11: 14, 4: 11, 8: 11}.get(kind, 10), value))


def payload(seq, *metrics):
    return number(1, ms()) + b"".join(metrics) + (b"" if seq is None else number(3, seq % 256))


def cli(c, *args):
    env = dict(os.environ, WINDSNAP_URL="http://" + c.web["hq-1"], WINDSNAP_TOKEN=c.token)
    done = subprocess.run([BIN, *args], env=env, cwd=c.top, capture_output=True, text=True)
    return done.stdout + done.stderr


def with_certificate(c):
    """For Cluster(before=). Prepares the cluster again with a generator that never runs, whose certificate gateways can use (docs/testbed.md)."""
    fleet = os.path.join(c.top, "fleet.toml")
    wanted = open(fleet).read().replace("generators=0", "generators=1")
    open(fleet, "w").write(wanted)
    shutil.rmtree(c.dir)
    subprocess.run([BIN, "up", fleet, "--dir", c.dir, "--prepare"], check=True, stdout=subprocess.DEVNULL)
    layout = json.load(open(c.path("layout.json")))
    layout["nodes"] = [n for n in layout["nodes"] if n["name"] != "f1-sim-1"]
    json.dump(layout, open(c.path("layout.json"), "w"))
    c.web = {n["name"]: n["web"]["dial"] for n in layout["nodes"] if "web" in n}
    for e in c.edges:
        settings = open(c.path(e, "settings.toml")).read()
        open(c.path(e, "settings.toml"), "w").write("influx='127.0.0.1:%d'\nmqtt='127.0.0.1:%d'\n" % (c.influx[e], c.mqtt[e]) + settings)


def certificate(c):
    """The folder of a gateway's certificate for the whole farm."""
    return c.path("f1-sim-1", "data")


def ingest_addresses(c):
    nodes = {n["name"]: n for n in json.load(open(c.path("layout.json")))["nodes"]}
    return [nodes[e]["ingest"]["dial"] for e in c.edges]


def run(kind, seq, start, step, values, first=0, sensors=1, incarnation=1, offset=0, quality=None):
    head = struct.pack(
        "<HHHHIIQqqq", kind, first, sensors, 1 | (4 if quality else 0), len(values) // sensors, incarnation, seq, start, step, offset
    )
    return head + struct.pack("<%dd" % len(values), *values) + bytes(quality or [])


class Batch:
    """One connection of the batch protocol, as docs/ingest.md has it."""

    def __init__(self, c, turbine, edge=0, components=None):
        tls = ssl.create_default_context(cafile=os.path.join(certificate(c), "credentials", "ca.pem"))
        tls.load_cert_chain(os.path.join(certificate(c), "credentials", "node.pem"))
        tls.check_hostname = False
        host, port = ingest_addresses(c)[edge].rsplit(":", 1)
        self.sock = tls.wrap_socket(socket.create_connection((host, int(port)), 10))
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.inbox, self.acked, self.sent, self.errors, self.kinds, self.through = b"", 0, 0, [], None, None
        self.send(b"H", json.dumps({"version": 1, "turbine": turbine, "components": components}).encode())
        wait(lambda: self.poll() or self.kinds, 5, 0.01)
        self.send(b"O", b"")
        wait(lambda: self.poll() or self.through is not None, 5, 0.01)

    def send(self, kind, body):
        self.sock.settimeout(10)
        self.sock.sendall(struct.pack(">I", len(body) + 1) + kind + body)

    def batch(self, start, end, runs=b"", before=0):
        self.send(b"B", struct.pack("<qqB", start, end, before) + runs)
        self.sent += 1
        self.poll()

    def poll(self):
        self.sock.settimeout(0)
        try:
            while True:
                more = self.sock.recv(1 << 16)
                if not more:
                    break
                self.inbox += more
        except (ssl.SSLWantReadError, BlockingIOError):
            pass
        while len(self.inbox) >= 4 and len(self.inbox) >= 4 + struct.unpack(">I", self.inbox[:4])[0]:
            n = struct.unpack(">I", self.inbox[:4])[0]
            kind, body, self.inbox = self.inbox[4:5], self.inbox[5 : 4 + n], self.inbox[4 + n :]
            if kind == b"w":
                self.kinds = {k["name"]: k["id"] for k in json.loads(body)["kinds"]}
            elif kind == b"p":
                self.through = struct.unpack("<q", body[:8])[0]
            elif kind == b"s":
                self.acked = struct.unpack("<q", body[:8])[0]
            elif kind == b"e":
                self.errors.append(json.loads(body))


def processes(c):
    """The cluster's running nodes, as {name: process id}."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if int(open("/proc/%s/stat" % pid).read().rsplit(")", 1)[1].split()[1]) == c.up.pid:
                where = open("/proc/%s/cmdline" % pid).read() + os.readlink("/proc/%s/cwd" % pid) + os.readlink("/proc/%s/fd/2" % pid)
                found.update({n: int(pid) for n in c.hqs + c.edges if "/" + n in where})
        except OSError:
            pass
    return found


def memory(c):
    """Each node's peak resident memory, in MB."""
    out = {}
    for name, pid in sorted(processes(c).items()):
        try:
            out[name] = int(re.search(r"VmHWM:\s*(\d+)", open("/proc/%d/status" % pid).read()).group(1)) // 1024
        except (OSError, AttributeError):
            pass
    return out


def crashes(c):
    """The lines with which nodes' logs report a crash."""
    return [
        (n, l.strip())
        for n in c.hqs + c.edges
        for f in ("log", "output")
        for l in open(c.path(n, f), errors="replace")
        if l.startswith(("panic:", "fatal error:"))
    ]


class Bystander:
    """A healthy turbine that overheats every 12 s. delays() gives how long each alert took at the farm, or None."""

    def __init__(self, c, turbines=(4, 5, 6), first=8, rounds=8):
        self.start = int(time.time()) + first
        self.plan = {n: [self.start + 12 // len(turbines) * i + 12 * r for r in range(rounds)] for i, n in enumerate(turbines)}
        self.gateways = [Gateway(c, [n], value=spikes(self.plan, 0.5), edge=i % 3, timeout=1) for i, n in enumerate(turbines)]
        self.feeds = [c.feed(e) for e in c.edges]

    def delays(self, through=None):
        out = []
        for at, n in sorted((at, n) for n, times in self.plan.items() for at in times if at < (through or time.time() - 2)):
            seen = [t for f in self.feeds for t, _, a in list(f) if a.get("turbine") == n and abs(ts(a["time"]) - at) < 0.6]
            out.append(round(min(seen) - at, 1) if seen else None)
        return out

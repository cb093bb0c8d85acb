"""A Sparkplug node, and other gateways that the wire cases share."""
from wire_lib import *
threading.excepthook = lambda e: say("thread:", repr(e.exc_value))


def show(c, k):
    for a in sorted(c.get("/alerts?limit=1000")["alerts"] or [], key=lambda a: (a["rule"], a["turbine"], a["time"])):
        say(a.get("rule_name"), "turbine", a["turbine"], "at", round(ts(a["time"]) - k, 1), "raised", round(ts(a["raised"]) - k, 1), a.get("value"), a["standing"], a.get("standing_reason", ""), a["state"],
            "cleared", a.get("cleared") and round(ts(a["cleared"]) - k, 1), a.get("cleared_by", ""))


class Node:
    """A Sparkplug node that is a turbine. It sends the periodic ones of values(t) at 10 Hz and the others as they change, pings each second, and answers each request for a rebirth."""

    def __init__(self, c, turbine, values, periodic=(), will_time=None, **how):
        self.name, self.values, self.periodic, self.births, self.due, self.running = "T%d" % turbine, values, periodic, [], True, True
        self.will = ("spBv1.0/farm/NDEATH/" + self.name, (number(1, will_time) if will_time else b"") + metric("bdSeq", 1, kind=8))
        self.m = Mqtt(c, client=self.name, will=self.will, **how)
        self.m.send(0x82, b"\0\1" + text("spBv1.0/farm/NCMD/" + self.name) + b"\0")
        self.thread = spawn(self.run)

    def send(self, kind, *metrics):
        self.seq = 0 if kind == "NBIRTH" else self.seq + 1
        self.m.publish("spBv1.0/farm/%s/%s" % (kind, self.name), payload(self.seq, *metrics), 0)

    def run(self):
        import select
        tick, last = int(time.time() * 10), {}
        while self.running:
            tick += 1
            until(tick / 10)
            while select.select([self.m.sock], [], [], 0)[0] or getattr(self.m.sock, "pending", int)():
                self.due |= self.m.read()[0] >> 4 == 3
            now = self.values(tick / 10)
            if self.due:
                self.births.append(time.time())
                self.send("NBIRTH", metric("bdSeq", 1, kind=8), *[metric(s, v, tick * 100, alias=i) for i, (s, v) in enumerate(now.items())])
            elif new := [metric("", v, tick * 100, alias=i) for i, (s, v) in enumerate(now.items()) if s in self.periodic or v != last[s]]:
                self.send("NDATA", *new)
            last, self.due = now, False
            tick % 10 or self.m.send(0xC0, b"")

    def die(self):
        self.running = False
        self.thread.join()
        self.m.close()


def bridge(c, more=""):
    """Starts Mosquitto with the manual's bridge. Returns its process, its port, and a function that names the edge in use."""
    port, conf, log = free_port(), os.path.join(c.top, "mosquitto.conf"), os.path.join(c.top, "mosquitto.log")
    open(conf, "w").write(more + """user root
listener %d 127.0.0.1
allow_anonymous true
max_inflight_messages 1000
max_queued_messages 100000
queue_qos0_messages true
upgrade_outgoing_qos true
connection windsnap
addresses %s
round_robin true
restart_timeout 2
keepalive_interval 5
bridge_cafile %s
remote_username gateway
remote_password %s
topic windsnap/# out 1
topic spBv1.0/# out 1
topic spBv1.0/+/NCMD/+ in 1
""" % (port, " ".join("127.0.0.1:%d" % c.mqtt[e] for e in c.edges), c.path("hq-1", "data", "credentials", "ca.pem"), c.gateway_token))
    broker = subprocess.Popen(["timeout", "600", "mosquitto", "-c", conf], stderr=open(log, "w"))
    time.sleep(3)
    used = lambda: int(re.findall(r"Connecting bridge.*:(\d+)\)", open(log).read())[-1])
    return broker, port, lambda: next(e for e in c.edges if c.mqtt[e] == used())


import inlet_devices as ua


class OpcUa(ua.OpcUa):
    """Also answers a Read of its nodes, with the present server time, and deletes monitored items."""

    def answer(self, service, token, r, sock):
        at = r.at
        if service == 631 and token in self.sessions:
            names = []
            for _ in range(r.take("dIi")[2]):
                names.append(r.node())
                r.take("I"), r.text(), r.take("H"), r.text()
            if isinstance(names[0], str):
                with self.lock:
                    return ua.array([bytes([14 | (v is not None)]) + (b"" if v is None else ua.P("<Bd", 11, v)) + ua.P("<I", status) + ua.stamp(t) + ua.stamp(time.time() + self.skew)
                                     for v, status, t in map(self.values.get, names)]) + ua.array([])
        if service == 781 and token in self.sessions:
            gone = [r.take("I") for _ in range(r.take("Ii")[1])]
            with self.lock:
                self.sessions[token]["items"] = [i for i in self.sessions[token]["items"] if i["handle"] not in gone]
            return ua.array([ua.P("<I", 0)] * len(gone)) + ua.array([])
        r.at = at
        return super().answer(service, token, r, sock)

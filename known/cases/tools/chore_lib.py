"""Shared by the chore cases: an installed fleet that trace_rig's gateways and controllers can use, and the runbook's steps."""
import glob, sys
import trace_rig as rig
from upkeep_lib import *

b64 = lambda s: base64.b64encode(s.encode()).decode()


class Site(Fleet):
    """Has trace_rig's sensors. wiring is {turbine: protocol}."""

    def __init__(self, wiring, hq=1, edges=3, edge_binary=None, **more):
        self.wiring = wiring
        reads = next((p for p in wiring.values() if p in ("opcua", "modbus")), "")
        Fleet.__init__(self, hq, 0, len(wiring), rig.sheet_for(reads), **more)
        self.binary = edge_binary or self.binary
        for i in range(1, edges + 1):
            self.join("edge%d" % i)
        self.ready(*self.edges)
        self.settle()
        self.run("hq1", "certificates", "add", "scada", "--farm", 1, "--out", self.path("scada"), check=True)
        tls = ssl.create_default_context(cafile=self.path("hq1", "etc", "ca.pem"))
        tls.load_cert_chain(self.path("scada", "credentials", "node.pem"))
        self.of, self.certs, self.tokens = {1: self.edges}, {1: tls}, {(1, 0): self.gateway_token}
        self.settle()
        self.ids = rig.Fleet.kind_ids(self)

    ingest = property(lambda self: {n: dict.fromkeys(("bind", "dial"), "127.0.0.1:%d" % (p + 2)) for n, p in self.port.items()})

    def catalog(self, sensors, turbines=None):
        where = {"opcua": "opc.tcp://127.0.0.1:%d,unsecured", "modbus": "modbus://127.0.0.1:%d,"}
        layout = "farm,turbine,feeder,address,certificate\n" + "".join("1,%d,1,%s\n" % (t, where[p] % (19000 + t) if p in where else ",") for t, p in self.wiring.items())
        return self.must("POST", "/catalog/import", {"sensors": b64(sensors), "layout": b64(layout)})

    def sources(self, level):
        """Starts every turbine. level(turbine, kind, tick) may override a reading, which has its tick in its decimals."""
        def reader(t):
            def read(k, i, tick):
                v = level(t, k, tick)
                v = rig.KINDS[k][3] if v is None else v
                return round(v + tick % 100000 / 1e6, 6) if rig.KINDS[k][2] else v, 0
            return read
        return {t: rig.Source(self, self.ids, 1, t, list(rig.KINDS), p, reader(t), port=19000 + t) for t, p in self.wiring.items()}


def doctor_says_go(c, node, limit=120):
    """The runbook's wait: `doctor` says that the service is ready, and shows no machine as down or catching up. This also waits out any other finding on machines."""
    def fine():
        out = c.run(node, "doctor", quiet=True)[1]
        lines = [l.split() for l in out.splitlines()]
        return any(l[:2] == ["ok", "service"] for l in lines) and not any(l[0] != "ok" and l[1:2] in (["machines"], ["service"]) for l in lines if l) and out
    return wait(fine, limit) or broken("doctor never passed: " + c.run(node, "doctor", quiet=True)[1])


def edit_settings(c, node, **keys):
    text = open(c.settings(node)).read()
    for k, v in keys.items():
        text = re.sub(r"(?m)^%s\s*=.*\n" % k, "", text) + "%s = %s\n" % (k, v)
    open(c.settings(node), "w").write(text)


def begin_ledger_again(c):
    c.halt(*[e for e in c.edges if e in c.procs])
    for e in c.edges:
        c.run(e, "drop-ledger")
    first = c.edges[0]
    if os.path.exists(p := c.path(first, "data", "credentials", "fellows.json")):
        os.remove(p)
    edit_settings(c, first, join="false", peers='{ "%s" = "127.0.0.1:%d" }' % (first, c.port[first]))
    c.start(*c.edges)
    c.ready(*c.edges)

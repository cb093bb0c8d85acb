"""A node-opcua server for the cases. Run `npm ci` in internal/testbed/peers/testdata first, or set NODE_PATH."""
from ws import *

CONTROL = "control" in sys.argv[1:]
SHEET = "name,component,unit,hz,on change,node\npower,grid,kW,10,,ns=1;s=Power\noil temp,gearbox,°C,10,yes,ns=1;s=Oil\n"


class Turbine:
    def __init__(self, c):
        port, self.lines = free_port(), []
        modules = os.path.join(os.environ["WINDSNAP_SOURCE"], "internal/testbed/peers/testdata/node_modules")
        self.process = subprocess.Popen(["node", os.path.join(os.path.dirname(os.path.abspath(__file__)), "caveat_turbine.js"), str(port), os.path.join(c.top, "ua%d" % port)],
                                        env=os.environ | {"NODE_PATH": os.environ.get("NODE_PATH", modules), "HOME": c.top}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        spawn(lambda: [self.lines.append(l.strip()) for l in self.process.stdout])
        ready = lambda: [l for l in self.lines if l.startswith("ready ")]
        wait(lambda: ready() or self.process.poll() is not None, 90)
        if not ready():
            broken("node-opcua did not start")
        self.address, self.fingerprint = "opc.tcp://127.0.0.1:%d" % port, ready()[0].split()[1]

    def set(self, name, value):
        print(name, value, file=self.process.stdin, flush=True)


def read(c, turbine, sheet=SHEET, certificate="unsecured"):
    b = lambda s: base64.b64encode(s.encode()).decode()
    c.must("POST", "/catalog/import", {"sensors": b(sheet), "layout": b("farm,turbine,address,certificate\n1,1,%s,%s\n" % (turbine.address, certificate))})

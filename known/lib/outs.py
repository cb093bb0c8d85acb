"""Shared by the cases about what leaves windsnap: receivers on loopback, the command line, and plain HTTP."""

from ws import *
import socketserver

EVENTS = ["alert_raised", "alert_confirmed", "alert_withdrawn", "alert_cleared", "snapshot_saved"]
CONTROL = "control" in sys.argv[1:]


class Hook:
    """A webhook receiver. posts is a list of (arrival, message, its bytes)."""

    def __init__(self, c, answer=lambda: 200, **settings):
        posts = self.posts = []

        class H(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                raw = self.rfile.read(int(self.headers["Content-Length"]))
                status = answer()
                if status == 200:
                    posts.append((time.time(), json.loads(raw), raw))
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *a):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), H)
        spawn(server.serve_forever)
        self.made = c.must("POST", "/webhooks", {"url": "http://127.0.0.1:%d/hook" % server.server_port, **settings})


class MailServer:
    """A mail server. It answers 550 to the addresses in unknown. mails is a list of (arrival, recipients, text)."""

    def __init__(self, unknown=()):
        mails, refusals = self.mails, self.refusals = [], []

        class H(socketserver.StreamRequestHandler):
            def handle(self):
                reply = lambda text: self.wfile.write(text.encode() + b"\r\n")
                reply("220 mail ready")
                to = []
                for line in self.rfile:
                    line = line.decode(errors="replace").strip()
                    verb = line[:4].upper()
                    if verb == "RCPT":
                        address = re.search("<(.*)>", line).group(1)
                        if address in unknown:
                            refusals.append((time.time(), address))
                            reply("550 5.1.1 no such user")
                            continue
                        to.append(address)
                    elif verb == "DATA":
                        reply("354 go on")
                        text = b"".join(iter(self.rfile.readline, b".\r\n"))
                        mails.append((time.time(), to, text.decode(errors="replace")))
                        to = []
                    elif verb == "RSET":
                        to = []
                    elif verb == "QUIT":
                        return reply("221 bye")
                    reply("250 ok")

        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), H)
        server.daemon_threads = True
        spawn(server.serve_forever)
        self.url = "smtp://127.0.0.1:%d" % server.server_address[1]


def command(c, *args, nodes=None, token=None, **how):
    """Starts a windsnap command against some machines, headquarters' by default."""
    env = dict(os.environ, WINDSNAP_URL=",".join(c.web[n] for n in nodes or c.hqs), WINDSNAP_TOKEN=token or c.token)
    return subprocess.Popen(
        [BIN, *args], env=env, cwd=c.top, **{"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **how}
    )


def run(c, *args, **how):
    p = command(c, *args, **how)
    out = p.communicate()[0]
    return p.returncode, out.strip()


def lines_of(process):
    """Returns a list that fills with what a command prints."""
    lines = []
    spawn(lambda: lines.extend(line.rstrip() for line in process.stdout))
    return lines


def plain(c, node, method, path, body=None, headers=(), timeout=15):
    """One request with no token. Returns (status, headers, body)."""
    h = http.client.HTTPConnection(c.web[node], timeout=timeout)
    try:
        h.request(method, path, None if body is None else json.dumps(body), dict(headers))
        r = h.getresponse()
        return r.status, r.headers, r.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, {}, repr(e).encode()
    finally:
        h.close()


def panics(c):
    """The nodes whose output has a panic, with its first line."""
    found = {}
    for node in os.listdir(c.dir):
        for name in ("output", "log"):
            if os.path.isfile(c.path(node, name)):
                for line in open(c.path(node, name), errors="replace"):
                    if line.startswith(("panic:", "fatal error:")):
                        found.setdefault(node, line.strip())
    return found


def pid_of(c, node):
    """The process of one of the cluster's nodes."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if os.path.realpath(c.path(node)) in (
                os.readlink("/proc/%s/cwd" % pid),
                *map(os.path.dirname, open("/proc/%s/cmdline" % pid).read().split("\0")),
            ):
                return int(pid)
        except OSError:
            pass


def resident_mb(pid):
    return int(open("/proc/%d/statm" % pid).read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def save_an_hour(c, sensors, hz=100):
    """Sends the last hour of `vib` for turbine 1, takes a snapshot of it by hand, and waits until that is saved."""
    k, g = int(time.time()) - 5, Gateway(c, [], timeout=30)
    names = ["vib_%d" % i for i in range(1, sensors + 1)]
    for second in range(k - 3620, k, 20):
        rows = [(1, 0, second * 1000 + i * 1000 // hz, {s: i % 7 for s in names}) for i in range(20 * hz)]
        if not wait(lambda: g.send(rows) == "ack", 30):
            broken("a write was not taken: %s" % g.errors[-1:])
    asked = c.must("POST", "/snapshots", {"turbines": [1], "sensors": "vib", "at": iso(k - 10), "before_s": 3600, "after_s": 0})["alert"]
    if not wait(lambda: (c.get("/alerts/" + asked["id"]) or {}).get("state") == "complete", 180, 0.5):
        broken("the snapshot was not saved complete")
    return asked["id"]

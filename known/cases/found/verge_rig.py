"""Adds to brink_rig.py: other sets of sensors, turbines that edges read, and more figures in each row. No core is set aside for any process."""
import brink_rig
from brink_rig import *

ARGS = dict(a.split("=", 1) for a in sys.argv[1:] if "=" in a)
arg = lambda name, default: type(default)(ARGS.get(name, default))
CONTROL = "control" in sys.argv[1:]


class Farm(brink_rig.Farm):
    def __init__(f, sensors="", more="", **rest):
        f.sensors = sensors
        super().__init__(more='sensors="%s"\nhold_mb=%d\n%s' % (sensors, arg("hold", 1000), more), **rest)
        f.spare = sorted(os.sched_getaffinity(0))
        f.say("pids: script", os.getpid(), "launcher", f.up.pid, f.top)

    def generate(f, *a, **k):
        real = subprocess.Popen
        subprocess.Popen = lambda args, **kw: real(args + ["--sensors", f.sensors] * bool(f.sensors), **kw)
        try:
            return super().generate(*a, **k)
        finally:
            subprocess.Popen = real

    def start(f):
        super().start()
        if os.environ.get("PROFILES"):
            spawn(f.profile, "hq-1", Path(os.environ["PROFILES"]))

    def say(f, *a):
        if len(a) == 2 and str(a[1]).startswith("hq "):
            late = [p["times"]["came"] - p["at"] for p in f.alerts(getattr(f, "probe_rule", -1)) if p["times"]["came"] > f.now() - 5]
            a += ("hq %dM" % (f.readings()["hq-1"]["rss_bytes"] >> 20), "probes %d, %.1f s" % (len(late), max(late or [0])),
                  "farm's %.1f s" % max([came - at for at, came in list(getattr(f, "local", {}).values()) if came > f.now() - 5] or [0]))
        super().say(*a)

    def serve(f, script=()):
        """Starts the generators as the launcher would, which is how turbines that edges read are served."""
        up = subprocess.Popen([BIN, "up", "--dir", f.dir, "--host", "127.0.0.2", "--console"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        up.kill = lambda: (up.send_signal(signal.SIGINT), up.wait(15))
        f.sims.append(up)
        any(line.startswith("or an event") for line in up.stdout)
        for e in script:
            up.stdin.write(json.dumps(f.event(**e)) + "\n")
            up.stdin.flush()
            if (said := up.stdout.readline().strip()) != "Done.":
                broken(said)

    def tally(f):
        f.say(dict(collections.Counter((a["rule"], a["state"], a["standing"]) for a in f.alerts())))

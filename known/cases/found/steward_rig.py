"""A lone HQ with a catalogue, for imports."""
from rollout_rig import *

DAY = int(time.time()) // 86400 * 86400 - 50 * 86400


def lines(first, last, cells):
    return "".join("%s,1,%s\n" % (time.strftime("%Y-%m-%d %H:%M", time.gmtime(DAY + 600 * i)), cells) for i in range(first, last))


def imports(c, name, text, *flags, binary=None):
    with open(c.path(name), "w") as f:
        f.write(text)
    return c.run("hq-1", "trends", "import", name, *flags, binary=binary)


def stored(c, sensor):
    """{line's number: mean}"""
    rows = c.must("GET", "/trends?sensor=%s&since=%s" % (sensor.replace(" ", "+"), iso(DAY)))["rows"] or []
    return {int(ts(r["time"]) - DAY) // 600: r["mean"] for r in rows}

"""Helpers for the cases about rules and the catalogue."""

from ws import *


def layout(feeders, farm=1):
    """feeders is {turbine: feeder}."""
    return "farm,turbine,feeder\n" + "".join("%d,%d,%d\n" % (farm, t, f) for t, f in sorted(feeders.items()))


def load(c, sensors=None, turbines=None):
    """Imports one sheet or both, and returns the answer."""
    b = lambda s: base64.b64encode(s.encode()).decode()
    got = c.must("POST", "/catalog/import", {k: b(v) for k, v in (("sensors", sensors), ("layout", turbines)) if v})
    say(
        "import:",
        {k: v for k, v in got.items() if k != "notes"},
        [n for n in got.get("notes") or [] if "default" not in n and "Snapshots" not in n and "snapshot" not in n],
    )
    return got


def every_alert(c, node=None):
    """All alerts, withdrawn ones too, oldest first."""
    return sorted((c.get("/alerts?limit=20000", node) or {}).get("alerts") or [], key=lambda a: (a["rule"], a["time"]))


def line(a, k):
    end = (
        "ACTIVE" + (" (no longer checked)" if a.get("unchecked") else "")
        if a.get("active")
        else "cleared at %.1f%s" % (ts(a["cleared"]) - k, " by %r" % a["cleared_by"] if a.get("cleared_by") else "")
    )
    about = " ".join("%s %s" % (f, a[f]) for f in ("feeder", "turbine", "sensor_name") if a.get(f))
    return "rule %s v%s farm %s %s: %s at %.1f, value %s, %s, %s, record %s" % (
        a["rule"],
        a.get("rule_version"),
        a["farm"],
        about,
        a["severity"],
        ts(a["time"]) - k,
        a.get("value"),
        a["standing"],
        end,
        a["state"],
    )


def show(c, k, node=None, gaps=False):
    found = every_alert(c, node)
    for a in found:
        say(line(a, k), c.missing(a, node) if gaps and a["state"] == "partial" else "")
    return found

#!/usr/bin/env python3
"""Edges read turbines by OPC UA. A fault ends, and the readers must get back to their usual work.

About 2.5 minutes, on 8 free cores, with up to 20 GB. 45 turbines on three edges of two cores, with one limit and the example rule of silence. A turbine passes the limit every 2 s.
fault=one (the default): one edge is killed, and restarts `down` seconds later.
fault=quorum turbines=30 down=60: two are.
fault=settings: nothing fails, and an admin changes a setting, so that the edges restart in turn, as in an upgrade.
fault=dip: every edge gets `cores` of a core.
Right: in the last 30 s of `after` seconds from the fault's end, each alert reaches headquarters within 3 s. Every earlier one has been raised, by Modbus at its first poll, and no edge has passed 4 GiB.
With `control`, there is no fault. Also: turbines=60, wiring=modbus, edges=5, and silent=0, which leaves out the rule of silence.
"""
from verge_rig import *

fault, down, after = arg("fault", "one"), arg("down", 15), arg("after", 75)
f = Farm(turbines=arg("turbines", 45), wiring=arg("wiring", "opcua"), edges=arg("edges", 3))
rule, = f.rules(PROBE + " | clear after 1s")
if arg("silent", 1):
    f.rules("read all sensors | group by turbine | alert if silent for 10s")
f.start()
ends = 40 + down
f.serve(f.probe(range(1, f.turbines + 1), 38, ends + after - 5))
begin, mend = {"quorum": (["kill " + e for e in f.edges[:2]], ["restart " + e for e in f.edges[:2]]),
              "one": (["kill " + f.edges[0]], ["restart " + f.edges[0]]),
              "settings": ([], []),
              "dip": (["crawl %s %g" % (e, arg("cores", 0.1)) for e in f.edges], ["end-crawl " + e for e in f.edges])}[fault]
f.until(40)
calm = f.cores(15, 40)
f.say({k: v for k, v in f.metrics("hq-1").items() if k.startswith(("can_lose_edge", "farm_spare"))})
if fault == "settings" and not CONTROL:
    f.must("PUT", "/farms/1/settings", {"text": "outbox_mb = 11000\n"})
CONTROL or f.do(*begin)
f.until(ends)
CONTROL or f.do(*mend)
while f.now() < ends + after and f.peak < 7000:  # Spares the computer.
    f.until(min(f.now() + 1, ends + after))
after = f.now() - ends
f.tally()


def is_right_for_its_polls(turbine, at):
    """A Modbus device keeps no queue. So an alert is due at the first hot poll that some edge made, and none is if no edge made any."""
    request = {"farm": 1, "turbines": [turbine], "sensors": "nacelle temp", "at": iso(f.t0 + at), "before_s": 1, "after_s": 2, "key": "probe-%d" % at}
    saved = "/alerts/" + f.must("POST", "/snapshots", request)["alert"]["id"]
    if not wait(lambda: (f.get(saved) or {}).get("revision"), 30):
        return False
    rows = map(json.loads, f.call("GET", saved + "/samples?only=raw")[1].splitlines())
    hot = [ts(r["time"]) - f.t0 for r in rows if "stream" in r and r["value"] > 70]
    stand = [a["at"] for a in f.alerts(rule) if a["turbine"] == turbine and a["standing"] != "withdrawn" and -1 < a["at"] - at < 2]
    f.say("turbine %d was hot from %.1f s: its first hot poll is at %s, and its alerts at %s" % (turbine, at, hot[:1], stand))
    return len(stand) == len(hot[:1]) and all(abs(t - min(hot)) < 0.01 for t in stand)


if fault == "settings":
    f.say((f.get("/farms/1/settings") or {}).get("edges"))
end = f.now()
probes = f.probed(rule, last=end - 5)
lacking = [at for turbine, at, a in probes if not a and not (f.wiring == "modbus" and at < ends and is_right_for_its_polls(turbine, at))]
last = [bool(a) and a["times"]["came"] - at < 3 for _, at, a in probes if at > end - 35]
finish(all(last) and not lacking and f.peak < 4096,
       "%d s after the fault, %d of the last %d alerts were on time, %d of %d had not been raised (slowest of the rest %.0f s), and %d were complete; the edges used %.1f cores (%.1f before), and one had taken %d MiB" % (
           after, sum(last), len(last), len(lacking), len(probes), max(a["times"]["came"] - at for _, at, a in probes if a), sum(bool(a) and a["state"] == "complete" for _, _, a in probes), f.cores(end - 15, end), calm, f.peak))

#!/usr/bin/env python3
"""phases.py FOLDER STAT: where a kept run's time went, in a few lines.

STAT has a line a second: the time, and then the user, system, idle, disk and stolen ticks of the run's cores.
"""
import json
import math
import os
import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
NEARLY_LIVE = 3


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def duration(text: str) -> float:
    return sum(float(n) * {"h": 3600, "m": 60, "s": 1, "ms": 0.001}[unit] for n, unit in re.findall(r"([\d.]+)([a-z]+)", text))


def ranks(values: list[float], *shares: float) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[max(0, math.ceil(share * len(ordered)) - 1)]:.3g}" for share in shares) if values else "none"


def shares(folder: Path, stat: Path, begin: float, end: float) -> str:
    """The cores' user, system, idle, disk and stolen percent, the least, median and most cores of an edge, and the link's."""
    rows = [row for line in stat.read_text().splitlines() if begin <= (row := [float(n) for n in line.split()])[0] <= end + 1]
    ticks = [after - before for before, after in zip(rows[0][1:], rows[-1][1:])]
    by_node: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for line in (folder / "readings-local.jsonl").read_text().splitlines():
        reading = json.loads(line)
        if begin <= (at := seconds(reading["at"])) <= end + 1:
            if "link" in reading:
                by_node["link"].append((at, reading["link"]["up"]["busy_ns"] / 1e9))
            elif "edge" in reading["node"]:
                by_node[reading["node"]].append((at, reading["cpu_s"]))
    rates = {node: (r[-1][1] - r[0][1]) / max(r[-1][0] - r[0][0], 1) for node, r in by_node.items()}
    link = rates.pop("link", 0)
    percent = " ".join(f"{name}{100 * n / max(sum(ticks), 1):.0f}" for name, n in zip(("u", "k", "i", "d", "s"), ticks))
    return f"{percent} edge {ranks(list(rates.values()), 0, .5, 1)} link {link:.0%}"


def lone_pictures(run: Json) -> str:
    """Their median, 90% and last, how many took over 0.8 s, and the rule and last fault of each of the SLOWEST."""
    lone = {rule["id"] for rule in run["rules"] if rule["class"] == "single"}
    took: dict[str, tuple[float, float, int]] = {}
    for seen in run["feed"]:
        alert = seen["alert"]
        if alert["rule"] in lone and not seen.get("farm") and alert["state"] == "complete":
            end = seconds(alert["time"]) + 30
            took.setdefault(alert["id"], (seconds(seen["at"]) - end, end, alert["rule"]))
    times, slowest = [t for t, _, _ in took.values()], []
    for time, end, rule in sorted(took.values(), reverse=True)[:int(os.environ.get("SLOWEST", 4))]:
        if before := [f for f in run.get("faults", []) if seconds(f["from"]) < end + time]:
            fault = max(before, key=lambda f: seconds(f["from"]))
            slowest.append(f"{time:.2g}r{rule}@{fault['type']}:{fault['nodes'][0].removeprefix('f1-')}{end - seconds(fault['from']):+.1f}")
    return f"pictures {ranks(times, .5, .9, 1)} slow {sum(t > 0.8 for t in times)}/{len(times)} {' '.join(slowest)}"


def catching_up(run: Json, folder: Path, stat: Path, back: float) -> str:
    """When half, 90% and all of each kind of gateway were live again."""
    done: dict[tuple[int, int], float] = {}
    for log in run["generators"].values():
        for line in log:
            if (at := seconds(line["at"])) > back:
                for gateway in line.get("gateways", []):
                    key = gateway["turbine"], gateway["gateway"]
                    if key not in done or done[key] == math.inf:
                        live = "acknowledged" in gateway and at - seconds(gateway["acknowledged"]) < NEARLY_LIVE
                        done[key] = at - back if live else math.inf
    kinds = " ".join(ranks([t for (_, g), t in done.items() if g == kind], .5, .9, 1) for kind in range(3))
    times = sorted(done.values())
    most = min(times[math.ceil(.9 * len(times)) - 1], seconds(run["ended"]) - back)
    return f"gateways {kinds} then {shares(folder, stat, back, back + max(most, 2))}"


def main() -> None:
    folder, stat = Path(sys.argv[1]), Path(sys.argv[2])
    run = json.loads((folder / "record.json").read_text())
    returns = [seconds(event["at"]) + duration(event["for"]) for event in run["script"] if event["type"] == "outage"]
    if returns:
        print("Phases:", catching_up(run, folder, stat, max(returns)))
    else:
        print("Phases:", lone_pictures(run), "with", shares(folder, stat, seconds(run["origin"]), seconds(run["ended"])))


main()

"""Plays a scenario of the test bed at full size, and sorts its late alerts by what they waited for.

usage: late_in_scenario.py SCENARIO SEED [CORES]
It wants 16 cores to itself, unless CORES takes them away, and up to ten minutes. It has no `control`.

Right: no alert is late (promise 7). Any other violation is not the known one, and gives status 3.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile

scenario, seed, *cores = sys.argv[1:]
if cores:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: int(cores[0])])
folder = os.path.join(tempfile.mkdtemp(), "run")
played = subprocess.run([os.environ["WINDSNAP"], "bench", scenario, "--seed", seed, "--json", "--dir", folder], stdout=subprocess.PIPE)
if not played.stdout:
    print("set-up failed: the scenario gave no figures")
    sys.exit(2)
with open(os.path.join(folder, "record.json")) as file:
    record = json.load(file)


def seconds(clock):
    hour, minute, second = clock.rstrip("Z").split(":")
    return int(hour) * 3600 + int(minute) * 60 + float(second)


STOPS = ("kill", "wipe", "pause", "cut-off")
returns = [seconds(f["to"][11:]) for f in record.get("faults", []) if f["type"] in STOPS and "edge" in f["nodes"][0] and "to" in f]
over = collections.defaultdict(list)
for violation in record.get("violations", []):
    late = re.search(r"(\d\d:\d\d:[\d.]+)\) (?:was first shown|took) ([\d.]+) s .* the limit is ([\d.]+) s", violation["text"])
    if violation["promise"] != 7 or not late:
        print("another promise was broken:", violation)
        sys.exit(3)
    at, took, limit = seconds(late[1]), float(late[2]), float(late[3])
    sort = "with no fault to blame"
    if limit > 20 and "first shown" in violation["text"]:
        sort = "in a backlog"
    elif any((at - back) % 86400 < 10 for back in returns):
        sort = "after an edge's return"
    over[sort].append(took - limit)
for sort, excess in over.items():
    print("%d alerts were late %s, by up to %.1f s" % (len(excess), sort, max(excess)))
sys.exit(1 if over else 0)
